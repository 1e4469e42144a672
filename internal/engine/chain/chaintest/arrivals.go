// Package chaintest builds small actions, and random arrival orders with every kind of source fault, for tests of
// the version chain and of the code above it.
package chaintest

import (
	"fmt"

	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

// NewSafeAction returns an action that breaks no rule.
func NewSafeAction(cluster string, prevVersion, version int64) action.Action {
	return action.Action{Cluster: cluster, Version: version, PrevVersion: prevVersion, Body: &action.Unbind{Pod: "pod"}}
}

// NewViolation returns an action that breaks unknown-device.
func NewViolation(cluster string, prevVersion, version int64) action.Action {
	return action.Action{Cluster: cluster, Version: version, PrevVersion: prevVersion, Body: newAllocate(version)}
}

// NewSnapshotPart returns a part without objects.
func NewSnapshotPart(cluster string, prevVersion, version int64, part, parts int) action.Action {
	return action.Action{Cluster: cluster, Version: version, PrevVersion: prevVersion, Body: &action.Snapshot{Part: part, Parts: parts}}
}

// NewHeartbeat returns a heartbeat.
func NewHeartbeat(cluster string, version int64) action.Action {
	return action.Action{Cluster: cluster, Version: version, Body: &action.Heartbeat{}}
}

// newAllocate returns a body that is a violation unless its claim is live, so verdicts depend on the ledger.
func newAllocate(claim int64) action.Body {
	return &action.Allocate{Claim: fmt.Sprint("claim-", claim), Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: "0"}}}
}

func drawBody(t *rapid.T) action.Body {
	claim := rapid.Int64Range(0, 3).Draw(t, "claim")
	if rapid.Bool().Draw(t, "isRelease") {
		return &action.Release{Claim: fmt.Sprint("claim-", claim)}
	}
	return newAllocate(claim)
}

// drawAction returns an action, or the parts of a snapshot.
func drawAction(t *rapid.T, cluster string, prevVersion, version int64) (parts []action.Action) {
	if rapid.IntRange(0, 9).Draw(t, "fork") == 7 {
		prevVersion = rapid.Int64Range(0, version-1).Draw(t, "prevVersion")
	}
	partCount := rapid.SampledFrom([]int{0, 0, 0, 0, 0, 1, 2, 3, 0, 0, 0, 0}).Draw(t, "partCount")
	if partCount == 0 {
		return []action.Action{{Cluster: cluster, Version: version, PrevVersion: prevVersion, Body: drawBody(t)}}
	}
	for index := range partCount {
		part := NewSnapshotPart(cluster, prevVersion, version, index, partCount)
		part.Body.(*action.Snapshot).Objects = []action.Body{newAllocate(rapid.Int64Range(0, 3).Draw(t, "claim"))}
		parts = append(parts, part)
	}
	return parts
}

// DrawArrivals returns the actions and heartbeats of clusters in a random order, with sparse versions, snapshots,
// forks, losses, duplicates and conflicting duplicates.
func DrawArrivals(t *rapid.T, clusters ...string) []action.Action {
	var arrivals []action.Action
	for _, cluster := range clusters {
		version := int64(0)
		for range rapid.IntRange(1, 40).Draw(t, "actionCount") {
			prevVersion := version
			version += rapid.Int64Range(1, 3).Draw(t, "increment")
			parts := drawAction(t, cluster, prevVersion, version)
			switch rapid.IntRange(0, 15).Draw(t, "delivery") {
			case 5:
				parts = parts[1:]
			case 6, 7:
				parts = append(parts, parts...)
			case 8:
				parts = append(parts, drawAction(t, cluster, rapid.Int64Range(0, prevVersion).Draw(t, "prevVersion"), version)...)
			case 9:
				parts = append(parts, NewHeartbeat(cluster, version))
			}
			arrivals = append(arrivals, parts...)
		}
	}
	return rapid.Permutation(arrivals).Draw(t, "arrivals")
}

// DrawBatches splits arrivals into consecutive batches, some of them empty.
func DrawBatches(t *rapid.T, arrivals []action.Action) (batches [][]action.Action) {
	maxSize := rapid.SampledFrom([]int{2, 8, 60}).Draw(t, "maxBatchSize")
	for len(arrivals) > 0 {
		size := min(len(arrivals), maxSize-rapid.IntRange(0, maxSize).Draw(t, "reduction"))
		batches, arrivals = append(batches, arrivals[:size]), arrivals[size:]
	}
	return batches
}
