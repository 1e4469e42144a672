package incident

import (
	"cmp"
	"context"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// Attachment is the first checked version of a cluster. The zero value is an unknown one.
type Attachment struct {
	// Epoch is the cluster's name with its epoch suffix.
	Epoch   string `json:"epoch"`
	Version int64  `json:"version"`
}

// Precedes reports whether a is earlier than other, or other is unknown.
func (a Attachment) Precedes(other Attachment) bool {
	_, number := action.SplitEpoch(a.Epoch)
	_, otherNumber := action.SplitEpoch(other.Epoch)
	return other == Attachment{} || cmp.Or(cmp.Compare(number, otherNumber), cmp.Compare(a.Version, other.Version)) < 0
}

// isAfter reports whether version of epoch precedes a, so that it was never checked.
func (a Attachment) isAfter(epoch string, version int64) bool {
	return a.Epoch == epoch && version < a.Version
}

// adviseOnLostWindow names both explanations if the window may precede an attachment that the fleet had yet to record.
func (s *State) adviseOnLostWindow(tracked *Cluster, window api.VersionRange) string {
	const advice = "A violation in these versions is reported only if it still stands in the next snapshot. Read the source's log."
	if tracked.IsLost && tracked.LostAttachment == (Attachment{}) && window.From == 1 && s.hasFeature(feature.Attachments) {
		return "A restore has lost this cluster. If its source has resent its very first snapshot, these versions were never checked. " + advice
	}
	return advice
}

// ProposeLostClusters marks those clusters of generations of which the cell has no state, although it owns them at that generation.
// attachments has the known ones of those clusters.
func ProposeLostClusters(ctx context.Context, proposer Proposer, generations map[string]uint64, attachments map[string]Attachment) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{Lost: generations, LostAttachments: attachments}))
}

func (s *State) applyLostClusters(generations map[string]uint64, attachments map[string]Attachment) {
	for name, generation := range generations {
		if tracked := s.EnsureCluster(name); tracked.Ownership.Generation <= generation && (!tracked.HasReported || tracked.Ownership.IsDropped) {
			tracked.IsLost, tracked.LostAttachment = true, attachments[name]
			s.applyReplacement()
		}
	}
}

// IsReattached reports whether epoch was the first of its cluster to be evaluated after a restore had lost that cluster.
func (t *Tracker) IsReattached(epoch string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.findCluster(epoch)
	return tracked != nil && tracked.ReattachedEpoch == epoch
}

// IsAttached reports whether epoch is the newest evaluated one of its cluster, which no restore has lost.
func (t *Tracker) IsAttached(epoch string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.findCluster(epoch)
	return tracked != nil && tracked.AttachedEpoch == epoch && !tracked.IsLost && tracked.ReattachedEpoch == ""
}
