// Package phasetrace records when the actions and alerts of this process complete each phase, for as long as a client
// reads the stamps. It affects nothing that a node computes, so it uses the wall clock in a simulation too.
package phasetrace

import (
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Path is where the profiling listener serves the stamps.
const Path = "/debug/phases"

// Phase names what has ended at a stamp.
type Phase string

// The phases whose key is the highest version of a batch or step of one cluster.
const (
	Admitted  Phase = "admitted"
	Committed Phase = "committed"
	Evaluated Phase = "evaluated"
)

// The phases whose key is the time of a control entry in Unix nanoseconds, which is the RaisedAt of its alerts.
const (
	ResultCommitted Phase = "result-committed"
	Published       Phase = "published"
)

// GarbageCollected is the end of a collection. Its key is the collection's number.
const GarbageCollected Phase = "garbage-collected"

const (
	flushInterval = 100 * time.Millisecond
	// maxBufferedStamps bounds the memory for a client that does not read. Further stamps are dropped.
	maxBufferedStamps = 1 << 20
)

type stamp struct {
	phase               Phase
	cluster             string
	key, unixNanosecond int64
}

type recorder struct {
	mutex  sync.Mutex
	stamps []stamp
}

// active is nil while no client reads.
var active atomic.Pointer[recorder]

// Record notes that phase has ended now. cluster is empty for a phase that concerns a control entry.
func Record(phase Phase, cluster string, key int64) {
	if r := active.Load(); r != nil {
		r.addStamp(stamp{phase, cluster, key, time.Now().UnixNano()})
	}
}

func (r *recorder) addStamp(added stamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.stamps) < maxBufferedStamps {
		r.stamps = append(r.stamps, added)
	}
}

func (r *recorder) swapStamps(empty []stamp) (taken []stamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken, r.stamps = r.stamps, empty
	return taken
}

// ServeStamps writes a line "PHASE,CLUSTER,KEY,UNIX_NANOSECONDS" for each stamp until the client disconnects, and an empty
// line after each flushInterval. It serves one client at a time.
func ServeStamps(w http.ResponseWriter, request *http.Request) {
	r := new(recorder)
	if !active.CompareAndSwap(nil, r) {
		http.Error(w, "another client is reading "+Path, http.StatusConflict)
		return
	}
	defer active.Store(nil)
	var collections debug.GCStats
	debug.ReadGCStats(&collections)
	var stamps []stamp
	var lines []byte
	for ; request.Context().Err() == nil; time.Sleep(flushInterval) {
		previousCount := collections.NumGC
		debug.ReadGCStats(&collections)
		for index, end := range collections.PauseEnd[:min(int(collections.NumGC-previousCount), len(collections.PauseEnd))] {
			r.addStamp(stamp{GarbageCollected, "", collections.NumGC - int64(index), end.UnixNano()})
		}
		stamps, lines = r.swapStamps(stamps[:0]), lines[:0]
		for index := range stamps {
			lines = stamps[index].appendLine(lines)
		}
		if _, err := w.Write(append(lines, '\n')); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
	}
}

func (s *stamp) appendLine(lines []byte) []byte {
	lines = append(append(append(append(lines, s.phase...), ','), s.cluster...), ',')
	lines = append(strconv.AppendInt(lines, s.key, 10), ',')
	return append(strconv.AppendInt(lines, s.unixNanosecond, 10), '\n')
}
