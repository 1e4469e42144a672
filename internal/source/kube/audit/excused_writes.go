package audit

import (
	"cmp"
	"maps"
	"sync"
	"time"

	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/apiserver/pkg/authentication/serviceaccount"
)

// The watch of namespaces can lag by minutes, so a former owner can excuse a write. Reading the namespace of each write would load the
// API server. Instead the newest excused writes are checked again when the watch shows a change that preceded them.

// maxExcusedWrites bounds excusedWrites at about 50 MiB.
const maxExcusedWrites = 50_000

// writerKey names a namespace and who wrote into it. The service accounts of one namespace, home, count as one writer.
type writerKey struct{ namespace, home, user string }

// excusedWrites holds the newest write of each writerKey that was found not to cross tenants.
type excusedWrites struct {
	mutex  sync.Mutex
	events map[writerKey]*auditv1.Event
	// changeCount counts the calls of takeWrites.
	changeCount int
}

func (w *excusedWrites) countChanges() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changeCount
}

// addWrite returns false if it is full, or if an owner has changed since countChanges returned changeCount.
func (w *excusedWrites) addWrite(event *auditv1.Event, username string, changeCount int) bool {
	key := writerKey{namespace: event.ObjectRef.Namespace}
	if key.home, _, _ = serviceaccount.SplitUsername(username); key.home == "" {
		key.user = username
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.events[key]
	if changeCount != w.changeCount || previous == nil && len(w.events) >= maxExcusedWrites {
		return false
	}
	if cmp.Or(previous, event).StageTimestamp.Compare(event.StageTimestamp.Time) <= 0 {
		w.events[key] = event
	}
	return true
}

// takeWrites removes and returns the writes into or from namespace that its owner until changedAt does not excuse.
func (w *excusedWrites) takeWrites(namespace string, changedAt time.Time) (events []*auditv1.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.changeCount++
	for key, event := range w.events {
		if (key.namespace == namespace || key.home == namespace) && !changedAt.After(event.StageTimestamp.Add(-maxClockSkew)) {
			events = append(events, event)
			delete(w.events, key)
		}
	}
	return events
}

func (w *excusedWrites) removeExpired() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.events, func(_ writerKey, event *auditv1.Event) bool { return isExpired(event) })
}
