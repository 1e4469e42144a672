package replica

import "slices"

// Status describes replication on one node.
type Status struct {
	// CellID is 0 until the cell has formed.
	CellID uint64
	// DataLossID identifies the last recovery that was forced or gave up a vote floor, on any node, or else the restore that
	// formed the cell. It is 0 if there was neither. It changes before any later entry reaches this node.
	DataLossID uint64
	// IsRecovering is set until the cell has formed and this node may vote and acknowledge.
	IsRecovering bool
	// HasVoteFloor is set after a recovery, until this node's synced logs reach those of its peers at that time. Only
	// then may another disk be replaced.
	HasVoteFloor bool
	// AwaitedPeers names the peers without which this node cannot finish starting or cannot vote.
	AwaitedPeers []string
	// WaitID identifies this node's wait, and is 0 without one. It changes with the wait's reason or peers.
	WaitID uint64
	// Waits lists the waits that have outlasted an ordinary start: this node's, and while a group has no leader, its peers'.
	Waits []Wait
	// Members is the control group's membership.
	Members []Member
	// MembershipVersion is that of Members.
	MembershipVersion uint64
	// IsMembershipFinalized is set if every group has that membership and no member is a learner.
	IsMembershipFinalized bool
	// IsRemoved is set once this node knows that it is no member any more, even if Members still lists it.
	IsRemoved bool
	// ConnectedPeers names the peers with which messages currently pass in both directions.
	ConnectedPeers []string
	// ImpairedPeers names those of them whose link is slow or drops large packets.
	ImpairedPeers []string
	// IsDiskSlow is set while a log write is older than Options.SlowDiskTimeout.
	IsDiskSlow bool
	// DiskError is the error of the log write that is being retried, or nil.
	DiskError error
	// LogBytes is the size of the log files.
	LogBytes int64
	// LogWrittenBytes counts the bytes appended to the log files since they were opened.
	LogWrittenBytes int64
	Groups          []GroupStatus
}

// GroupStatus describes one group on one node.
type GroupStatus struct {
	Leadership
	FirstIndex, CommitIndex, LastIndex uint64
}

// GetStatus returns a copy that may be passed to other goroutines.
func (s *Set) GetStatus() Status {
	control := s.groups[ControlGroup]
	members := slices.Clone(control.getMembership().Members)
	status := Status{
		CellID:                s.getCellID(),
		DataLossID:            s.GetDataLossID(),
		IsRecovering:          !s.isActive(),
		HasVoteFloor:          len(s.state.Floors) > 0 || s.unsyncedRepairCount > 0,
		Waits:                 s.listLastingWaits(),
		MembershipVersion:     control.getMembership().Version,
		Members:               members,
		IsMembershipFinalized: len(members) > 0 && len(control.voters) == len(members) && s.isMembershipUniform(),
		IsRemoved:             s.isRemoved(),
		IsDiskSlow:            s.isDiskSlow(),
		DiskError:             s.log.GetWriteError(),
		LogBytes:              s.log.GetSize(),
		LogWrittenBytes:       s.log.GetWrittenBytes(),
	}
	if wait := s.getWait(); wait != nil {
		status.AwaitedPeers, status.WaitID = wait.Peers, s.GetWaitID()
	}
	for _, p := range s.peers {
		if s.isConnected(p) {
			status.ConnectedPeers = append(status.ConnectedPeers, p.name)
		}
		if s.isConnected(p) && !s.isWellConnected(p) {
			status.ImpairedPeers = append(status.ImpairedPeers, p.name)
		}
	}
	for _, g := range s.groups {
		status.Groups = append(status.Groups, GroupStatus{
			Leadership: g.leadership,
			FirstIndex: s.log.GetBase(g.id).Index + 1, CommitIndex: g.commitIndex, LastIndex: s.log.GetLastIndex(g.id),
		})
	}
	return status
}

// GetDataLossID returns Status.DataLossID.
func (s *Set) GetDataLossID() uint64 {
	id := s.state.Incarnations.GetDataLossID()
	if id == 0 && s.state.Cell != nil && s.state.Cell.IsRestored {
		return s.state.Cell.ID
	}
	return id
}

// IsOrigin reports whether the cell was restored from a checkpoint with positions.
func (s *Set) IsOrigin(positions Positions) bool {
	return s.state.Cell != nil && s.state.Cell.IsRestored && s.state.Cell.Origin == positions.getDigest()
}

// IsTrial reports that this node is in a cell that was formed with Options.IsTrial, or is about to form one.
func (s *Set) IsTrial() bool { return s.options.IsTrial || s.state.Cell != nil && s.state.Cell.IsTrial }
