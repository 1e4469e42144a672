package ingest

import (
	"errors"
	"fmt"
	"maps"
	"sync"
)

// ErrTooManyClusters reports a request that would add a cluster beyond ClusterLimit.MaxCount.
var ErrTooManyClusters = errors.New("too many clusters")

// ClusterLimit bounds the number of cluster names, each of which costs every node a ledger permanently. Each node
// applies it to its own requests, so simultaneous requests to several nodes can each reach MaxCount.
// It is safe for concurrent use.
type ClusterLimit struct {
	MaxCount int
	// ListPublished returns the clusters that have a result, whichever node admitted them.
	ListPublished func() []string

	mutex    sync.RWMutex
	admitted map[string]bool
}

// AdmitClusters admits all clusters of request, or returns ErrTooManyClusters and admits none.
func (l *ClusterLimit) AdmitClusters(request *Request) error {
	l.mutex.RLock()
	added, err := l.findNewClusters(request)
	l.mutex.RUnlock()
	if len(added) == 0 && err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admitted == nil {
		l.admitted = map[string]bool{}
	}
	for _, name := range l.ListPublished() {
		l.admitted[name] = true
	}
	added, err = l.findNewClusters(request)
	maps.Copy(l.admitted, added)
	return err
}

func (l *ClusterLimit) findNewClusters(request *Request) (map[string]bool, error) {
	added := map[string]bool{}
	for index := range request.runs {
		name := request.runs[index].cluster
		if index > 0 && name == request.runs[index-1].cluster || l.admitted[name] || added[name] {
			continue
		}
		if len(l.admitted)+len(added) >= l.MaxCount {
			return nil, fmt.Errorf("%w: cluster %s would exceed the cell's limit of %d, epochs included (--max-clusters)",
				ErrTooManyClusters, name, l.MaxCount)
		}
		added[name] = true
	}
	return added, nil
}
