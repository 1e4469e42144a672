package recovery

import "slices"

// ShutdownRecord is the last write of an incarnation that stopped in order while the voter ExcludedPeer was silent.
//
// A disk with a record is current unless a later incarnation of its node has been active. The first such incarnation
// was stored by a witness quorum of this record, or by all voters but at most one. Either includes a node of every
// witness quorum, because no witness quorum counts ExcludedPeer. So a witness quorum that knows no later incarnation
// proves the disk.
type ShutdownRecord struct {
	ExcludedPeer string `json:"excluded_peer"`
	// MembershipVersion is the version that every group had applied, with no later one in its log.
	MembershipVersion uint64 `json:"membership_version"`
}

// HasWitnessQuorum reports whether, in every group, this node and the witnesses of record are a majority.
func (r *Round) HasWitnessQuorum(record ShutdownRecord) bool {
	for group, local := range r.reports[r.name].Groups {
		hasRecordedMembership := local.MembershipVersion == record.MembershipVersion && local.LatestVersion == record.MembershipVersion
		if !hasRecordedMembership || !slices.Contains(local.Voters, r.name) || !slices.Contains(local.Voters, record.ExcludedPeer) {
			return false
		}
		witnessCount := 0
		for _, name := range local.Voters {
			if name != r.name && name != record.ExcludedPeer && isWitness(r.reports[name], group, local) {
				witnessCount++
			}
		}
		if 2*(witnessCount+1) <= len(local.Voters) {
			return false
		}
	}
	return true
}

// isWitness reports whether a voter would know of any later incarnation that had asked the voters of local.
//
// An incarnation that recovered under a later membership need not have asked them. But the change to that membership
// was committed without the stopped node, and so is in the log of one node of every witness quorum, or below its floor.
func isWitness(report Report, group int, local GroupReport) bool {
	if !report.IsRecovered {
		return false
	}
	state := report.Groups[group]
	hasLaterMembership := state.LatestVersion > local.MembershipVersion
	hasLaterFloor := state.LogEnd.IsBefore(state.Floor.Position) && local.LogEnd.IsBefore(state.Floor.Position)
	return !hasLaterMembership && !hasLaterFloor
}
