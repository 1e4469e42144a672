package ledger

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// kindSet has one bit for each kind of object.
type kindSet uint64

func (s kindSet) has(kind action.Kind) bool { return s&(1<<kind) != 0 }

// putKinds holds the kinds of snapshotPutOrder.
var putKinds = func() (kinds kindSet) {
	for _, kind := range snapshotPutOrder {
		kinds |= 1 << kind
	}
	return kinds
}()

// snapshotIndex says what a snapshot lists, in 20 to 40 bytes for each object, whatever the object's size.
type snapshotIndex struct {
	keys fingerprintSet
	// repeatCounts holds, for each key that is listed several times, the number of its listings but the last.
	repeatCounts map[fingerprint]int
	// partKinds holds the kinds in each part.
	partKinds              []kindSet
	objectCount, bindCount int
	coverage               []action.CoverageGap
	omittedSources         map[string]bool
	// hasOmittedObjects says that omittedSources has single objects, and keepsObjects that those now count as listed.
	hasOmittedObjects, keepsObjects bool
	// omittedIndexes has the elements of window that are such objects.
	omittedIndexes []int
	// window has the keys that wait to be added or looked up together.
	window     []fingerprint
	results    []bool
	prefetcher store.Prefetcher
}

func indexSnapshot(source *partSource) (*snapshotIndex, error) {
	x := &snapshotIndex{repeatCounts: map[fingerprint]int{}, partKinds: make([]kindSet, source.partCount)}
	var joiner action.PoolJoiner
	for index := range source.partCount {
		part, err := source.getPart(index)
		if err != nil {
			return nil, err
		}
		snapshot := part.Body.(*action.Snapshot)
		// The joiner may hold a pool of the previous part.
		x.keys.reserve(len(snapshot.Objects) + 1)
		x.coverage = appendGaps(x.coverage, snapshot.Coverage)
		for _, name := range snapshot.OmittedSources {
			store.Put(&x.omittedSources, strings.Clone(name), true)
			x.hasOmittedObjects = x.hasOmittedObjects || action.IsOmittedObject(name)
		}
		for _, object := range snapshot.Objects {
			x.partKinds[index] |= 1 << object.Kind()
			joiner.Add(object, x.add)
		}
		x.addWindow()
		invariants.Assert(x.partKinds[index]&^putKinds == 0, "a snapshot lists a kind that snapshotPutOrder lacks")
		if len(snapshot.Objects) == 0 {
			// Skipping this part would separate a pool from its continuation.
			x.partKinds[index] = 1 << action.KindPutPool
		}
	}
	joiner.Flush(x.add)
	x.addWindow()
	return x, nil
}

func (x *snapshotIndex) hasKind(kind action.Kind) bool {
	return slices.ContainsFunc(x.partKinds, func(kinds kindSet) bool { return kinds.has(kind) })
}

func (x *snapshotIndex) add(object action.Body) {
	x.objectCount++
	if object.Kind() == action.KindBind {
		x.bindCount++
	}
	x.QueueKey(action.GetKey(object))
	if len(x.window) == batch.WindowSize {
		x.addWindow()
	}
}

func (x *snapshotIndex) addWindow() {
	x.keys.prefetch(&x.prefetcher, x.window)
	for _, key := range x.window {
		if isNew := x.keys.add(key); !isNew {
			x.repeatCounts[key]++
		}
	}
	x.window = x.window[:0]
}

// QueueKey implements router.SnapshotKeys.
func (x *snapshotIndex) QueueKey(key action.Key) {
	if x.isOmitted(key) {
		x.omittedIndexes = append(x.omittedIndexes, len(x.window))
	}
	x.window = append(x.window, newFingerprint(key))
}

// isOmitted reports whether the snapshot keeps the object with key, which its source could not evaluate.
func (x *snapshotIndex) isOmitted(key action.Key) bool {
	return x.keepsObjects && x.omittedSources[action.FormatOmittedObject(key)]
}

// LookUpQueued implements router.SnapshotKeys.
func (x *snapshotIndex) LookUpQueued() (isListed []bool) {
	x.keys.prefetch(&x.prefetcher, x.window)
	x.results = x.results[:0]
	for _, key := range x.window {
		x.results = append(x.results, x.keys.has(key))
	}
	for _, index := range x.omittedIndexes {
		x.results[index] = true
	}
	x.window, x.omittedIndexes = x.window[:0], x.omittedIndexes[:0]
	return x.results
}

// takeOccurrence is called once for each listed object, in order. It reports whether it is the last with its key.
func (x *snapshotIndex) takeOccurrence(object action.Body) (isLast bool) {
	if len(x.repeatCounts) == 0 {
		return true
	}
	key := newFingerprint(action.GetKey(object))
	if x.repeatCounts[key] == 0 {
		return true
	}
	x.repeatCounts[key]--
	return false
}
