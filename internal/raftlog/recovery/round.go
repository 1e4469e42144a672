package recovery

import "slices"

// minSelfSufficientVoterCount is the least number of voters for which every majority of the next membership includes
// one of them besides the recovering node.
const minSelfSufficientVoterCount = 3

// Round collects the reports from which a node derives its floors.
//
// Invariant: every report answers a probe of this round, and comes from an incarnation that the node knew when the
// round began. The caller discards the round when it learns of a higher one. A log keeps its committed entries within
// an incarnation, so the reports show every entry that their senders held at the start, although they are not
// simultaneous.
type Round struct {
	name    string
	reports map[string]Report
	// knownPeers is set by SetKnownPeers.
	knownPeers []string
}

// NewRound starts the round of the node name, whose own disk has the state local.
func NewRound(name string, local Report) *Round {
	return &Round{name: name, reports: map[string]Report{name: local}}
}

// AddReport records the report of the node name, which may be this one.
func (r *Round) AddReport(name string, report Report) { r.reports[name] = report }

// SetKnownPeers names the nodes that are known from other sources than the logs. A node whose log makes it the only
// voter needs their reports, because it may have lost the entries by which the cell grew.
func (r *Round) SetKnownPeers(names []string) { r.knownPeers = names }

func (r *Round) countGroups() int { return len(r.reports[r.name].Groups) }

// GetAwaitedPeers returns the sorted names of the members whose reports are missing, or nil if there are enough.
func (r *Round) GetAwaitedPeers() []string {
	var awaited []string
	for group := range r.countGroups() {
		if missing := r.getMissing(r.getReporters(group)); len(missing) > r.getMissingLimit(group) {
			awaited = append(awaited, missing...)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// HasMajority reports whether this node and the peers that have reported are a majority of every group.
func (r *Round) HasMajority() bool {
	for group := range r.countGroups() {
		if voters := r.getNewest(group).Voters; 2*len(r.getMissing(voters)) >= len(voters) {
			return false
		}
	}
	return true
}

// IsComplete reports whether every node that can hold a committed entry of any group has reported.
func (r *Round) IsComplete() bool {
	for group := range r.countGroups() {
		if len(r.getMissing(r.getReporters(group))) > 0 {
			return false
		}
	}
	return true
}

// GetOutcome returns the highest term in which the node may have voted in group, and its floor there.
//
// In a complete round the floor is the highest log end, because entries beyond every log were never committed.
// Otherwise the missing voter may hold the entries that another node's floor stands for, so floors count too.
func (r *Round) GetOutcome(group int) (term uint64, floor Floor) {
	isComplete := r.IsComplete()
	for _, name := range append([]string{r.name}, r.getReporters(group)...) {
		report, exists := r.reports[name]
		if !exists {
			continue
		}
		state := report.Groups[group]
		term = max(term, state.Term)
		candidate := state.Floor
		if isComplete {
			candidate = Floor{Position: state.LogEnd, Holder: name}
		}
		if floor.IsBefore(candidate.Position) {
			floor = candidate
		}
	}
	return term, floor
}

// FindReport returns the report of the node name.
func (r *Round) FindReport(name string) (Report, bool) {
	report, exists := r.reports[name]
	return report, exists
}

// GetHighestLogEnd returns the floor that remains in group if the missing reports are given up.
func (r *Round) GetHighestLogEnd(group int) (floor Floor) {
	for _, name := range append([]string{r.name}, r.getReporters(group)...) {
		if report, exists := r.reports[name]; exists && floor.IsBefore(report.Groups[group].LogEnd) {
			floor = Floor{Position: report.Groups[group].LogEnd, Holder: name}
		}
	}
	return floor
}

// HasUnreachedFloor reports whether a complete round shows a floor beyond every log. Its entries are gone, and were
// committed if a rollback has gone undetected.
func (r *Round) HasUnreachedFloor() bool {
	for group := range r.countGroups() {
		highest := r.GetHighestLogEnd(group)
		for _, name := range r.getReporters(group) {
			if report, exists := r.reports[name]; exists && highest.IsBefore(report.Groups[group].Floor.Position) {
				return r.IsComplete()
			}
		}
	}
	return false
}

// FindMajorityLoss returns the sorted names of the nodes that have lost writes, if a complete round shows that they
// may have held every copy of a committed entry. Otherwise it returns nil.
func (r *Round) FindMajorityLoss() []string {
	if !r.IsComplete() {
		return nil
	}
	for group := range r.countGroups() {
		voters := r.getNewest(group).Voters
		damaged := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !r.reports[name].HasLostWrites })
		if len(damaged) >= getFatalLossCount(len(voters)) {
			return damaged
		}
		if len(voters) != 3 || len(damaged) == 0 {
			continue
		}
		// The floor's holder reported a log that it no longer has, so it is the second of three to have lost writes.
		floor := r.reports[damaged[0]].Groups[group].Floor
		if _, highest := r.GetOutcome(group); highest.IsBefore(floor.Position) {
			return slices.Compact(slices.Sorted(slices.Values([]string{damaged[0], floor.Holder})))
		}
	}
	return nil
}

// getFatalLossCount returns the size of the smallest majority of voterCount voters, or of the membership that a removal
// leaves. No removal leaves fewer than three voters.
func getFatalLossCount(voterCount int) int {
	if voterCount > minSelfSufficientVoterCount {
		voterCount--
	}
	return voterCount/2 + 1
}

// getMissingLimit returns how many voters of group need not report.
//
// With fewer than five voters, a majority of this membership or of an adjacent one can be this node and one peer, so
// every peer has to report. From five on it includes two peers, as does a majority of three or more voters that this
// node is only joining. One peer may then be missing, unless the other could be a peer that has lost its disk too.
// A majority of five or more voters and a joining node includes three peers, so that node can do without two.
func (r *Round) getMissingLimit(group int) int {
	voters := r.getNewest(group).Voters
	if len(voters) < minSelfSufficientVoterCount || (len(voters) < 5 && slices.Contains(voters, r.name)) {
		return 0
	}
	for _, name := range voters {
		if report, exists := r.reports[name]; exists && name != r.name && !report.IsRecovered {
			return 0
		}
	}
	if len(voters) >= 5 && !slices.Contains(voters, r.name) {
		return 2
	}
	return 1
}

// getReporters returns the nodes that a complete round has heard for group. With one or two voters, a learner may
// have been promoted since, and have formed a majority with this node alone.
func (r *Round) getReporters(group int) []string {
	newest := r.getNewest(group)
	if len(newest.Voters) >= minSelfSufficientVoterCount || !slices.Contains(newest.Voters, r.name) {
		return newest.Voters
	}
	names := slices.Clone(newest.Voters)
	if len(names) == 1 {
		names = append(names, r.knownPeers...)
	}
	for _, report := range r.reports {
		if state := report.Groups[group]; state.LatestVersion >= newest.MembershipVersion {
			names = append(names, state.LatestMembers...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Round) getMissing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, exists := r.reports[name]
		return exists
	})
}

// getNewest returns a report with the newest membership that any node has applied in group.
func (r *Round) getNewest(group int) GroupReport {
	var newest GroupReport
	for _, report := range r.reports {
		if state := report.Groups[group]; state.MembershipVersion > newest.MembershipVersion {
			newest = state
		}
	}
	return newest
}
