package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"

	"github.com/to-harbor/plimsoll/api"
)

// suspectBacklog holds, by formatWriteID, the suspected writes whose namespaces could not be read. An API server that stops
// flushes its events, but answers no request.
type suspectBacklog struct {
	mutex  sync.Mutex
	events map[string]*auditv1.Event
	// droppedCount counts the events that found it full, or have expired in it, and those of a batch that could not be read.
	droppedCount atomic.Int64
}

func (b *suspectBacklog) addEvent(event *auditv1.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.events[formatWriteID(event)] != nil || len(b.events) < maxBacklogWrites {
		b.events[formatWriteID(event)] = event
	} else {
		b.droppedCount.Add(1)
	}
}

func (b *suspectBacklog) countEvents() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.events)
}

func (b *suspectBacklog) removeEvent(event *auditv1.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.events) > 0 {
		delete(b.events, formatWriteID(event))
	}
}

// listEvents drops the events that are older than api.MaxAuditAge, and returns the others, oldest first.
func (b *suspectBacklog) listEvents() []*auditv1.Event {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	countBefore := len(b.events)
	maps.DeleteFunc(b.events, func(_ string, event *auditv1.Event) bool { return isExpired(event) })
	b.droppedCount.Add(int64(countBefore - len(b.events)))
	return slices.SortedFunc(maps.Values(b.events), func(first, second *auditv1.Event) int {
		return first.StageTimestamp.Compare(second.StageTimestamp.Time)
	})
}

func isExpired(event *auditv1.Event) bool {
	return time.Since(event.StageTimestamp.Time) > api.MaxAuditAge
}

// checkWrites stores the foreign writes among events, which are results of reduceWrite. It keeps those that it cannot decide, and then returns an error.
func (r *Receiver) checkWrites(ctx context.Context, events []*auditv1.Event) (foreignCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	checker := writeChecker{Receiver: r, liveOwnerships: map[string]*ownership{}}
	var writes []api.ForeignWrite
	for _, event := range events {
		write, err := checker.findForeignWrite(ctx, event)
		if err != nil {
			checker.readError = err
			r.suspects.addEvent(event)
			continue
		}
		r.suspects.removeEvent(event)
		if write != nil {
			writes = append(writes, *write)
		}
	}
	return len(writes), errors.Join(checker.readError, r.storeWrites(ctx, writes))
}
