package control

// recentDigestCount is the number of cuts for which a node can still tell a peer its own digest.
const recentDigestCount = 1 << 13

// Reconciler pairs each result that a node computed with the committed result of the same cut. Either can come
// first. Both sequences must start at the same cut and have no gaps.
type Reconciler struct {
	uncommitted      []Result
	committedDigests []uint64 // of the cuts that are not evaluated yet
	recent           [recentDigestCount]struct{ cutNumber, digest uint64 }
}

// AddLocal adds the next computed result. It reports whether that differs from the committed one.
func (r *Reconciler) AddLocal(local Result) (mismatch bool) {
	slot := &r.recent[local.CutNumber%recentDigestCount]
	slot.cutNumber, slot.digest = local.CutNumber, local.Digest
	if len(r.committedDigests) == 0 {
		r.uncommitted = append(r.uncommitted, local)
		return false
	}
	mismatch = r.committedDigests[0] != local.Digest
	r.committedDigests = r.committedDigests[1:]
	return mismatch
}

// AddCommitted adds the next committed result. It reports whether that differs from the computed one.
func (r *Reconciler) AddCommitted(committed Result) (mismatch bool) {
	if len(r.uncommitted) == 0 {
		r.committedDigests = append(r.committedDigests, committed.Digest)
		return false
	}
	mismatch = r.uncommitted[0].Digest != committed.Digest
	r.uncommitted[0] = Result{}
	r.uncommitted = r.uncommitted[1:]
	return mismatch
}

// Uncommitted returns the computed results that are not committed, in order. It is valid until the next Add call.
func (r *Reconciler) Uncommitted() []Result { return r.uncommitted }

// FindLocalDigest returns the digest that this node computed for a recent cut.
func (r *Reconciler) FindLocalDigest(cutNumber uint64) (uint64, bool) {
	slot := r.recent[cutNumber%recentDigestCount]
	return slot.digest, cutNumber != 0 && slot.cutNumber == cutNumber
}

// FindMajority returns the digest that more than half of memberCount nodes computed.
func FindMajority(digests []uint64, memberCount int) (uint64, bool) {
	votes := map[uint64]int{}
	for _, digest := range digests {
		if votes[digest]++; votes[digest] > memberCount/2 {
			return digest, true
		}
	}
	return 0, false
}
