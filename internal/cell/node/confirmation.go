package node

import (
	"maps"
	"slices"
)

// stepReport is the part of a report by which a step is confirmed.
type stepReport struct {
	// DisputeCount is the sender's control.State.DisputeCount. Steps are comparable only at the same count.
	DisputeCount uint64 `json:"dispute_count,omitempty"`
	// Requested lists the clusters for which the sender waits for a confirmation.
	Requested []string `json:"requested,omitempty"`
	// Verified has the sender's verified step of each cluster that a peer has requested.
	Verified map[string]uint64 `json:"verified,omitempty"`
}

// confirmations finds the steps that a majority of the voters has verified.
//
// A node that copies a cluster's state never evaluates the steps in it, but votes as if it had. So a state may enter a
// checkpoint, or move to another cell, only once its step is confirmed. Verification by the local node is not enough,
// because the published result can be its own (journal/confirmed-checkpoints.md).
type confirmations struct {
	*environment
	peers *peers
	// confirmedSteps is valid at disputeCount.
	confirmedSteps map[string]uint64
	disputeCount   uint64
	// requested holds the clusters that the next report asks for.
	requested map[string]bool
}

// confirmThrough returns the confirmed step of the cluster name. While that is below requiredStep it asks the peers,
// and the caller must repeat the call at least once in each tickInterval. A pipeline must be running.
func (c *confirmations) confirmThrough(name string, requiredStep uint64) (confirmedStep uint64) {
	if disputeCount := c.pipeline.GetState().DisputeCount; disputeCount != c.disputeCount {
		c.disputeCount = disputeCount
		clear(c.confirmedSteps)
	}
	if c.confirmedSteps[name] < requiredStep {
		c.confirmedSteps[name] = max(c.confirmedSteps[name], c.findMajorityStep(name))
	}
	if c.confirmedSteps[name] < requiredStep {
		c.requested[name] = true
	}
	return c.confirmedSteps[name]
}

// findMajorityStep returns the highest step of the cluster name that a majority of the voters reports as verified.
func (c *confirmations) findMajorityStep(name string) uint64 {
	var steps []uint64
	for _, member := range c.peers.members {
		switch received := c.peers.getReport(member.Name).Steps; {
		case member.IsLearner:
		case member.Name == c.options.Name:
			steps = append(steps, c.getVerifiedStep(name))
		case received.DisputeCount == c.disputeCount:
			steps = append(steps, received.Verified[name])
		default:
			steps = append(steps, 0)
		}
	}
	if len(steps) == 0 {
		return 0 // The membership is not known yet.
	}
	slices.Sort(steps)
	return steps[(len(steps)-1)/2]
}

func (c *confirmations) getVerifiedStep(name string) uint64 {
	info, _ := c.pipeline.FindCluster(name)
	return info.VerifiedStep
}

// takeReport returns the requests since the last call, and the answers to the peers' requests.
func (c *confirmations) takeReport() stepReport {
	built := stepReport{DisputeCount: c.pipeline.GetState().DisputeCount, Requested: slices.Sorted(maps.Keys(c.requested)), Verified: map[string]uint64{}}
	clear(c.requested)
	for _, peer := range c.peers.listPeers() {
		for _, name := range peer.Steps.Requested {
			built.Verified[name] = c.getVerifiedStep(name)
		}
	}
	return built
}
