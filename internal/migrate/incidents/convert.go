package incidents

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Cell is what the conversion needs to know about the rest of the cell, at the same entry as the Tracker.
type Cell struct {
	Time     time.Time
	Settings *config.Config
	// Clusters is keyed by the name without its epoch.
	Clusters map[string]Cluster
}

// Cluster is the newest epoch of a cluster.
type Cluster struct {
	Epoch     string
	Ownership cluster.Ownership
	// Ledger is configured, or nil if there is none.
	Ledger *ledger.Ledger
}

// Convert returns the snapshot of an incident.Tracker that has the same incidents, and sends each endpoint exactly
// what it still lacked. It adds one incident for each cluster with critical findings that have none.
func (t *Tracker) Convert(cell Cell) ([]byte, error) {
	state := incident.NewState()
	state.Settings = cell.Settings
	state.LastEvent = t.LastEvent
	state.LastAlertSeq = t.LastAlertSeq
	state.DroppedCount = t.DroppedCount
	for name, current := range cell.Clusters {
		convertCluster(state.EnsureCluster(name), current)
	}
	open := slices.SortedFunc(maps.Values(t.Open), func(a, b *record) int { return cmp.Or(a.OpenedAt.Compare(b.OpenedAt), cmp.Compare(a.ID, b.ID)) })
	for _, old := range open {
		name, _ := action.SplitEpoch(old.Cluster)
		tracked := state.EnsureCluster(name)
		converted := old.convert()
		old.addMembers(converted, tracked, cell.Clusters[name].Ledger)
		tracked.Open = append(tracked.Open, converted)
		if old.HandedOver != nil {
			tracked.Handover = &incident.HandoverRequest{Cluster: name, Generation: tracked.Ownership.Generation, Destinations: old.HandedOver}
		}
	}
	for _, old := range t.Resolved {
		state.Resolved = append(state.Resolved, old.convert())
	}
	t.ApplyConfig(cell.Settings)
	for _, endpoint := range cell.Settings.ListEndpoints() {
		if old := t.Cursors[endpoint.Key]; old != nil {
			state.LastCursorID++
			converted := t.convertCursor(old, slices.Concat(open, t.Resolved))
			converted.ID = state.LastCursorID
			converted.Destination = incident.FormatDestination(endpoint.URL)
			state.Cursors[endpoint.Key] = converted
		}
	}
	tracker, err := resolveDeparted(state, cell)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(cell.Clusters)) {
		if current := cell.Clusters[name]; current.Ledger != nil {
			tracker.ReportUpgradeFindings(current.Epoch, t.collectUnpagedFindings(name, current.Ledger))
		}
	}
	return tracker.Freeze()(), nil
}

func convertCluster(tracked *incident.Cluster, current Cluster) {
	tracked.HasReported = true
	tracked.Ownership = current.Ownership
	if current.Ledger == nil {
		return
	}
	tracked.SetCoverage(current.Ledger.Coverage())
	tracked.FindingCounts = current.Ledger.CountFindings()
	if current.Ledger.Version() > 0 {
		tracked.AttachedEpoch = current.Epoch
	}
}

// convert leaves TenantLabel empty, because Alertmanager would take an alert with a further label for another one.
func (r *record) convert() *incident.Record {
	converted := &incident.Record{
		Incident: r.Incident, OpenedEvent: r.OpenedEvent, ResolvedEvent: r.ResolvedEvent, Generation: r.Generation, Deliveries: map[string]delivery{},
	}
	maps.Copy(converted.Deliveries, r.Inherited)
	if r.Resolution != "" {
		for _, destination := range r.HandedOver {
			converted.Deliveries[destination] = delivery{IsHandedOver: true}
		}
	}
	return converted
}

// addMembers looks up which subjects still stand. Those that the old record did not list, or that have no finding of
// their own, stand for as long as the rule has any finding.
func (r *record) addMembers(converted *incident.Record, tracked *incident.Cluster, current *ledger.Ledger) {
	first := incident.Member{
		IncidentSubject: api.IncidentSubject{Rule: r.Rule, Summary: r.Summary}, Details: strings.Split(r.Description, "\n"), EndedAt: r.UpdatedAt,
	}
	if rules.Find(r.Rule) == nil {
		converted.Members = []incident.Member{first}
		return
	}
	for index, subject := range r.Subjects {
		member := incident.Member{IncidentSubject: api.IncidentSubject{Rule: r.Rule, Summary: r.Summary}, EndedAt: r.UpdatedAt}
		if index == 0 {
			member = first
		}
		member.Subject = subject
		member.Condition = rules.NewConditionKey(r.Rule, subject)
		if finding, isActive := findFinding(current, member.Condition); isActive {
			member.Condition = cmp.Or(finding.Condition, member.Condition)
			member.Node = finding.Node
			member.Summary = display.Escape(finding.Summary)
			tracked.SetUntracked(&member)
			converted.AddTenants(append(finding.Tenants, subject.Tenant))
		}
		converted.Members = append(converted.Members, member)
	}
	if current == nil || r.hasUnknownSubjects() && tracked.HasFinding(r.Rule) {
		tracked.SetUntracked(&first)
		converted.Members = append(converted.Members, first)
	} else if len(converted.Members) == 0 {
		converted.Members = append(converted.Members, first)
	}
}

func findFinding(current *ledger.Ledger, key api.ConditionKey) (api.Finding, bool) {
	if current == nil {
		return api.Finding{}, false
	}
	return current.GetFinding(key)
}

// convertCursor leaves pending only the positions that have an event for the endpoint. The old notifier skipped the others.
func (t *Tracker) convertCursor(old *cursor, records []*record) *incident.Cursor {
	converted := *old
	if old.CountsAlerts {
		return &converted
	}
	var pending []uint64
	for _, listed := range records {
		isHandedOver := slices.Contains(listed.HandedOver, old.Destination)
		if listed.Muted || listed.Resolution != "" && (isHandedOver || listed.ResolvedEvent <= old.CreatedEvent) {
			continue
		}
		known := listed.getDelivery(old)
		if isHandedOver {
			known = listed.HandoverDeliveries[old.Destination]
		}
		if !known.HasOpening {
			pending = append(pending, listed.OpenedEvent)
		}
		if listed.Resolution != "" && !old.IsAccepted(listed.ResolvedEvent) {
			pending = append(pending, listed.ResolvedEvent)
		}
	}
	converted.SetPending(pending, t.LastEvent)
	return &converted
}

// resolveDeparted does what the old leader had yet to do for clusters that have left or are retired.
func resolveDeparted(state *incident.State, cell Cell) (*incident.Tracker, error) {
	state.Settings = new(*cell.Settings)
	state.Settings.RetiredClusters = nil
	for name, described := range cell.Clusters {
		if described.Ownership.IsDropped {
			// A handover without destinations makes the Drop resolve at each.
			state.EnsureCluster(name).Handover = &incident.HandoverRequest{Cluster: name, Generation: described.Ownership.Generation}
		}
	}
	tracker := incident.NewTracker()
	if err := tracker.Restore(state.Encode()); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(cell.Clusters)) {
		if ownership := cell.Clusters[name].Ownership; ownership.IsDropped {
			drop := &cluster.Lifecycle{Kind: cluster.Drop, Name: name, Generation: ownership.Generation}
			tracker.ApplyResult(&cluster.Result{Name: name, Outcome: cluster.Outcome{Lifecycle: drop, State: cluster.State{Ownership: ownership}}}, cell.Time)
		}
	}
	tracker.ApplyConfig(cell.Settings, cell.Time)
	return tracker, nil
}
