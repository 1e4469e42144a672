package fleet

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// Nobody expects the versions before a cluster's first snapshot to be checked. A restored cell that has lost the cluster
// cannot tell that snapshot, if it is resent, from a later one. So every copy of the directory has its version.
//
// Of two attachments of one cluster the earlier wins, which makes the copies converge and can only add a page.

const attachmentBucketCount = 32

// attachments is keyed by the name of a cluster without an epoch. It omits a cluster that attached with version 1.
type attachments map[string]incident.Attachment

// attachmentDigest summarizes attachments as Digest.Buckets does the records.
type attachmentDigest struct {
	// IsIgnored is set by a cell that keeps no attachments, because it lacks feature.Attachments.
	IsIgnored bool
	Buckets   [attachmentBucketCount]uint64
	Checksum  checksum
}

func computeAttachmentDigest(s *state) attachmentDigest {
	// A cell gets its key with the same feature version.
	digest := attachmentDigest{IsIgnored: s.Authority.Key == "" && s.Revision > 0}
	for name, attachment := range s.Attachments {
		digest.Buckets[selectBucket(name)%attachmentBucketCount] += xxh3.HashStringSeed(attachment.Epoch, uint64(attachment.Version))
		digest.Checksum.addEntry(attachment.Epoch, uint64(attachment.Version))
	}
	return digest
}

func (d *attachmentDigest) listDifferentBuckets(other *attachmentDigest) []int {
	if d.IsIgnored || other.IsIgnored {
		return nil
	}
	return listDifferentHashes(d.Buckets[:], other.Buckets[:], d.Checksum, other.Checksum)
}

func (a attachments) selectBuckets(buckets []int) attachments {
	if len(buckets) == 0 {
		return nil
	}
	selected := maps.Clone(a)
	maps.DeleteFunc(selected, func(name string, _ incident.Attachment) bool {
		return !slices.Contains(buckets, selectBucket(name)%attachmentBucketCount)
	})
	return selected
}

// commitEarlier passes commit, in batches, the entries of a that would replace those of known.
func (a attachments) commitEarlier(known attachments, commit func(attachments) error) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(a)), func(name string) bool { return !a[name].Precedes(known[name]) })
	for chunk := range slices.Chunk(names, maxBatchMoves) {
		batch := attachments{}
		for _, name := range chunk {
			batch[name] = a[name]
		}
		if err := commit(batch); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) mergeAttachments(ctx context.Context, added attachments) error {
	if !m.node.GetFeatureVersion().Has(feature.Attachments) {
		return nil
	}
	return added.commitEarlier(m.getState().Attachments, func(batch attachments) error { return m.proposeCommand(ctx, command{Attachments: batch}) })
}

// publishAttachments sends the directory what its report lacks.
func (m *Mover) publishAttachments(ctx context.Context, report Report) error {
	return m.getState().Attachments.selectBuckets(report.AttachmentBuckets).commitEarlier(report.Attachments, func(batch attachments) error {
		return m.cells.SendUpdate(ctx, m.getDirectory(), Update{Sender: m.ownership.getIdentity(), Attachments: batch})
	})
}

// recordAttachments commits the attachment of each cluster whose only epoch has begun with a snapshot in this cell.
func (m *Mover) recordAttachments(ctx context.Context) error {
	s, clusters, found := m.getState(), m.node.Status().Clusters, attachments{}
	for _, listed := range clusters {
		leadingCount := len(listed.LostWindows) - len(listed.ListWindowsLostSinceAttachment())
		name, _ := action.SplitEpoch(listed.Cluster)
		if _, isRecorded := s.Attachments[name]; isRecorded || leadingCount == 0 || s.index.FindRoute(name).Cell != m.ownership.cell {
			continue
		}
		if version := listed.LostWindows[leadingCount-1].To + 1; version <= listed.CheckedVersion && m.options.Incidents.IsAttached(listed.Cluster) {
			found[name] = incident.Attachment{Epoch: listed.Cluster, Version: version}
		}
	}
	if len(found) == 0 {
		return nil
	}
	for _, listed := range clusters {
		if name, _ := action.SplitEpoch(listed.Cluster); found[name].Epoch != listed.Cluster {
			delete(found, name)
		}
	}
	return m.mergeAttachments(ctx, found)
}
