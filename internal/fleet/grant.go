package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

var errSuperseded = fmt.Errorf("%w: a later instance has replaced this one, which no longer accepts actions or pages; stop its nodes, "+
	"or back it up and restore that with --replace to make it the cell again", ErrUnavailable)

func (o *Ownership) buildObservation(s *snapshot) membership.Observation {
	// The node stores its DataLossID before its ID.
	own := membership.Instance{ID: o.getIdentity().Instance}
	if node := o.node.Load(); node != nil {
		own.DataLossID = (*node).GetDataLossID()
	}
	confirmed := &s.Confirmation
	isConfirmed := own.ID != 0 && confirmed.Cell == o.cell && own == membership.Instance{ID: confirmed.Instance, DataLossID: confirmed.DataLossID}
	return membership.Observation{
		Instance: own, IsTrial: o.isTrial(), Authority: s.Authority,
		NeedsConfirmation: o.cell != "" && !isConfirmed, IsRegistered: isConfirmed && confirmed.IsRegistered,
	}
}

func (o *Ownership) getMembership(s *snapshot) membership.State {
	observation := o.buildObservation(s)
	return observation.GetState()
}

// IsSilenced reports that this instance must send no notification. That also holds until the node is known.
func (o *Ownership) IsSilenced() bool {
	state := o.getMembership(o.current.Load())
	return o.node.Load() == nil || state == membership.Trial || state == membership.Superseded
}

// GetGrantToken returns the value of api.HeaderGrant for a reply, or "" if the instance has no grant.
func (o *Ownership) GetGrantToken() string {
	switch s := o.current.Load(); {
	case s.Authority.Key == "":
		return ""
	case o.isTrial():
		return s.Authority.IssueToken(s.Authority.Grant.Cell, 0).String() // A source of the real cell refuses this term.
	case o.GetTerm() > 0:
		return s.getGrantToken()
	default:
		return ""
	}
}

// GetFormerToken returns the value of api.HeaderFormerGrant, or "" if the cell has never had a grant outside a fleet.
func (o *Ownership) GetFormerToken() string { return o.current.Load().Authority.FormerToken }

// GetTerm returns the term of this instance, or 0 if it has no grant.
func (o *Ownership) GetTerm() uint64 {
	s := o.current.Load()
	if s.Authority.Grant.Instance != o.buildObservation(s).Instance {
		return 0
	}
	return s.Authority.Grant.Term
}

// IsNewToken reports whether text, the api.HeaderGrant of a request, is authentic and has a term that is new to this cell.
func (m *Mover) IsNewToken(text string) bool {
	token, isValid := membership.ParseToken(text)
	return isValid && m.getState().Authority.IsNewTerm(token) && !m.node.IsTrial()
}

// ObserveToken commits the term of text if IsNewToken.
func (m *Mover) ObserveToken(ctx context.Context, text string) error {
	key := m.getState().Authority.Key
	if !m.IsNewToken(text) {
		return nil
	}
	token, _ := membership.ParseToken(text)
	return m.mergeTerms(ctx, key, map[string]uint64{token.Cell: token.Term})
}

// mergeTerms commits the higher ones of terms, unless key is not this cell's.
func (m *Mover) mergeTerms(ctx context.Context, key string, terms map[string]uint64) error {
	if change, isNeeded := m.getState().Authority.BuildMerge(key, terms); isNeeded {
		return m.proposeCommand(ctx, command{Authority: &change})
	}
	return nil
}

// mergeAuthority is mergeTerms for a report that this cell trusts. A cell takes the key of the directory, and a
// directory that has none takes that of a cell which has joined. Any other cell has made its key and its terms alone.
func (m *Mover) mergeAuthority(ctx context.Context, report Report) error {
	s, reported := m.getState(), report.Authority
	keepsKey := m.isDirectory() && (s.Authority.Key != "" || report.CellMap.Revision == 0)
	if reported.Key == "" || reported.Key == s.Authority.Key || keepsKey || !m.hasGrants() {
		return m.mergeTerms(ctx, reported.Key, reported.Terms)
	}
	change := membership.Change{Key: reported.Key, ReplacedKey: s.Authority.Key, Terms: reported.Terms}
	change.FormerToken = s.Authority.IssueFormerToken(m.node.GetCellTime())
	if m.ownership.isConfirmed(s) {
		change = m.addGrant(s, change) // In a second entry, the cell would refuse actions between the two.
	}
	return m.proposeCommand(ctx, command{Authority: &change})
}

func (m *Mover) hasGrants() bool {
	return m.getState().Authority.Key != "" || m.node.GetFeatureVersion().Has(feature.Grants)
}

// addGrant returns change with a grant for this instance, unless that has one after change.
func (m *Mover) addGrant(s *snapshot, change membership.Change) membership.Change {
	expected := membership.Grant{
		Cell: m.ownership.cell, Instance: m.ownership.buildObservation(s).Instance, IsSingleNode: len(m.node.GetHealth().Members) == 1,
	}
	if granting, isNeeded := s.Authority.ApplyChange(change).BuildGrant(expected, m.node.GetCellTime()); isNeeded {
		change.Grant, change.ReplacedTerm = granting.Grant, granting.ReplacedTerm
		if expected.Cell != "" {
			change.FormerToken = s.Authority.IssueFormerToken(m.node.GetCellTime())
		}
	}
	return change
}

// buildGrant returns the change that gives this instance the grant which it lacks, or nil. mayCreateKey is false in a cell
// that waits for the key of the directory.
func (m *Mover) buildGrant(s *snapshot, mayCreateKey bool) *membership.Change {
	change := membership.Change{Key: s.Authority.Key}
	if change.Key == "" && (!mayCreateKey || !m.hasGrants()) {
		return nil
	}
	if change.Key == "" {
		change.Key = fmt.Sprintf("%016x%016x", m.options.DrawAttemptID(), m.options.DrawAttemptID())
	}
	if change = m.addGrant(s, change); change.Grant.Term == 0 {
		return nil
	}
	return &change
}

// SyncGrant commits the grant that needs no other cell: that of a single cell, of an upgraded directory, or of a cell
// that has grown from one node. It runs in every cell.
func (m *Mover) SyncGrant(ctx context.Context) error {
	findChange := func() *membership.Change {
		s := m.getState()
		state := m.ownership.getMembership(s)
		if !state.IsServing() && state != membership.Ungranted || m.ownership.checkFlags(s) != nil || m.node.GetCellID() == 0 {
			return nil
		}
		return m.buildGrant(s, m.ownership.cell == "" || m.isDirectory() && state == membership.Registered)
	}
	if findChange() == nil {
		return nil
	}
	if err := m.node.ConfirmRead(ctx); err != nil {
		return err
	}
	if change := findChange(); change != nil {
		return m.proposeCommand(ctx, command{Authority: change})
	}
	return nil
}

// NeedsGrant reports that this instance refuses actions only until SyncGrant.
func (o *Ownership) NeedsGrant() bool {
	return o.getMembership(o.current.Load()) == membership.Ungranted
}

// checkDirectoryTerm fails if report is from a directory that a later instance has replaced, and that has yet to learn so.
func (s *state) checkDirectoryTerm(report Report) error {
	if reported := report.Authority; report.IsRegistered && reported.Key == s.Authority.Key && reported.Grant.Term < s.Authority.Terms[report.Cell] {
		return fmt.Errorf("%w: a replaced instance of the directory's cell %s answers; stop its nodes", ErrUnavailable, report.Cell)
	}
	return nil
}

// NotifyPredecessors sends the token of this instance to the former servers of its cell.
func (m *Mover) NotifyPredecessors(ctx context.Context) error {
	s := m.getState()
	listed := listServers(&s.CellMap, m.ownership.cell)
	former := slices.DeleteFunc(slices.Clone(s.FormerServers), func(server string) bool { return slices.Contains(listed, server) })
	if len(former) > 0 && m.ownership.isRegistered(s) {
		ctx, cancel := context.WithTimeout(ctx, TermInterval)
		defer cancel()
		m.cells.ProbeInstances(ctx, former)
	}
	return nil
}

// ExchangeTerms collects the terms of every cell in the directory, by which a replaced one learns of its successor. It
// announces the directory's servers to each cell that may lack them.
func (m *Mover) ExchangeTerms(ctx context.Context) error {
	s := m.getState()
	if !m.ownership.isRegistered(s) || s.Authority.Key == "" {
		return nil
	}
	listed, _ := s.index.FindCell(m.ownership.cell)
	return m.visitReports(ctx, func(cell string, report Report, err error) error {
		lacksServers := isAccessDenied(err) || err == nil && report.CellMap.Revision < s.Revision && !slices.Equal(listServers(&report.CellMap, s.Directory), listed.Servers)
		if lacksServers && s.Directory == m.ownership.cell { // A former directory still has the registered instances.
			_ = m.cells.AnnounceServers(ctx, cell, s.buildAnnouncement(cell, listed.Servers)) // The status of the fleet shows a lasting failure.
		}
		if err == nil && lacksSuccession(&report.CellMap, &s.CellMap) {
			_ = m.announceSuccession(ctx, cell) // The cell was restored from before the failover, and its status shows that it waits.
		}
		return m.detectSuccessor(ctx, report)
	})
}

// detectSuccessor stops this directory if report, which is from another cell, shows a later instance. A successor has another
// key if its backup had none. No term then orders the two, but its layout is later, because that lists its new servers.
func (m *Mover) detectSuccessor(ctx context.Context, report Report) error {
	s := m.getState()
	isInFleet := report.IsRegistered && report.Instance == s.Instances[report.Cell] // Another fleet may have reused the address.
	if isInFleet && report.Authority.Key != s.Authority.Key && recoverLayout(&s.CellMap, &report.CellMap) != nil {
		return m.acceptLaterLayout(ctx, report.identity, cloneLayout(report.CellMap))
	}
	return m.mergeTerms(ctx, report.Authority.Key, report.Authority.Terms)
}

// visitReports has no effect outside the directory. There it calls visit for each other cell that has registered.
func (m *Mover) visitReports(ctx context.Context, visit func(cell string, report Report, err error) error) error {
	s := m.getState()
	return errors.Join(m.callCells(s.Cells, func(cell string) error {
		if cell == m.ownership.cell || s.Instances[cell] == 0 || s.getCellState(cell) == api.CellRemoved {
			return nil
		}
		report, err := m.fetchReport(ctx, cell, s.getDigest())
		return visit(cell, report, err)
	})...)
}
