package ingest

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
)

// Request is a list of valid actions that are acknowledged together. It can be submitted once.
type Request struct {
	// Either actions or blocks has the content.
	actions     []action.Action
	blocks      []block
	actionCount int
	// snapshotParts, unless it is nil, is proposed after the other actions have committed, so that a snapshot
	// cannot overtake an action of its own request.
	snapshotParts *Request
	// runs describes all actions, snapshotParts included.
	runs []run

	remainingBlocks int
	done            func(error) // nil once it has been called
}

// run is a snapshot part, a heartbeat, or consecutive actions of one cluster of which each follows the one before.
type run struct {
	cluster                  string
	prevVersion, lastVersion int64
	isSnapshot, isHeartbeat  bool
}

// NewRequest returns a request that reads actions until it is encoded, at the latest until it has committed.
func NewRequest(actions []action.Action) *Request {
	r := &Request{actions: actions, runs: listRuns(actions)}
	isSnapshot := func(r run) bool { return r.isSnapshot }
	if slices.ContainsFunc(r.runs, isSnapshot) && slices.ContainsFunc(r.runs, func(r run) bool { return !isSnapshot(r) }) {
		parts := slices.DeleteFunc(slices.Clone(actions), func(a action.Action) bool { return !a.IsSnapshot() })
		r.snapshotParts = &Request{actions: parts, actionCount: len(parts)}
		r.actions = slices.DeleteFunc(slices.Clone(actions), func(a action.Action) bool { return a.IsSnapshot() })
	}
	r.actionCount = len(r.actions)
	return r
}

func listRuns(actions []action.Action) (runs []run) {
	var last run
	for index := range actions {
		a := &actions[index]
		next := run{last.cluster, a.PrevVersion, a.Version, a.IsSnapshot(), a.IsHeartbeat()}
		switch {
		case a.Cluster != last.cluster:
			next.cluster = strings.Clone(a.Cluster)
		case a.PrevVersion == last.lastVersion && last.isExtensible() && next.isExtensible():
			runs, next.prevVersion = runs[:len(runs)-1], last.prevVersion
		}
		runs, last = append(runs, next), next
	}
	return runs
}

func (r *run) isExtensible() bool { return !r.isSnapshot && !r.isHeartbeat }

// CountActions returns the number of actions, heartbeats included.
func (r *Request) CountActions() int {
	if r.snapshotParts == nil {
		return r.actionCount
	}
	return r.actionCount + r.snapshotParts.actionCount
}

// ListClusters returns the distinct clusters, sorted. They do not alias the actions.
func (r *Request) ListClusters() []string {
	clusters := make([]string, len(r.runs))
	for index := range r.runs {
		clusters[index] = r.runs[index].cluster
	}
	slices.Sort(clusters)
	return slices.Clone(slices.Compact(clusters))
}

// Encode gives the request blocks of its own, instead of the shared ones of an Ingester, and drops its actions.
func (r *Request) Encode(routing Routing) {
	for part := r; part != nil; part = part.snapshotParts {
		part.blocks = buildBlocks(routing, []*Request{part})
		part.actions = nil
	}
}

// MeasureEncodedBytes returns the memory that the request holds after Encode.
func (r *Request) MeasureEncodedBytes() int {
	byteCount := cap(r.runs) * int(unsafe.Sizeof(run{}))
	for part := r; part != nil; part = part.snapshotParts {
		for _, encoded := range part.blocks {
			byteCount += cap(encoded.data)
		}
	}
	return byteCount
}
