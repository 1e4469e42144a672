package server

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/console"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
)

// consoleTimeout bounds each wait of a view. The page asks again soon, and a late answer would only show as stale.
const consoleTimeout = time.Second

func (s *Server) getConsoleAsset(w http.ResponseWriter, r *http.Request) error {
	console.ServeAsset(w, r, r.PathValue("name"))
	return nil
}

// newView never fails: without quorum, a view shows what the node has and says that it may be incomplete.
func (s *Server) newView(ctx context.Context, filter api.IncidentFilter) *console.View {
	ctx, cancel := context.WithTimeout(ctx, consoleTimeout)
	defer cancel()
	_, err := s.confirmRead(ctx)
	view := &console.View{Status: s.selectStatus(ctx, s.reader.GetStatus()), Filter: filter, HasScope: getScope(ctx) != nil}
	token, _ := ctx.Value(tokenKey{}).(*security.Token)
	view.HasTenants, view.IsReadOnly = getScope(ctx).HasTenants(), token != nil && token.Role == security.RoleRead
	view.IsConfirmed = err == nil && view.Status.Ready
	s.addFleetFacts(ctx, view)
	view.OpenIncidents = s.listIncidents(ctx, &view.Status, api.IncidentFilter{Cluster: filter.Cluster}, false, false)
	if view.IsConfirmed {
		view.NameWarning = s.describeUnknownNames(ctx, &view.Status, filter)
	}
	view.NameWarning = strings.TrimSpace(view.NameWarning + " " + describeUnknownRule(filter.Rule))
	return view
}

// addFleetFacts keeps the part of one cell from reading as the whole.
func (s *Server) addFleetFacts(ctx context.Context, view *console.View) {
	index, own := s.options.Ownership.Index(), s.options.Ownership.Cell()
	switch move := index.FindMove(view.Filter.Cluster); {
	case own == "":
	case view.Filter.Cluster == "":
		view.Status.RemoteClusterCount = getScope(ctx).CountRemoteClusters(index.CellMap(), own)
	case !move.Done || !getScope(ctx).CoversCluster(view.Filter.Cluster):
	case move.To == own:
		view.HasArrived = move.Generation > 0 && move.From != own
	default:
		owner, _ := index.FindCell(move.To)
		view.Owner = &owner
	}
}

// replaceRedirect turns a redirect into an error that names the owner, because a page's script cannot read a redirect.
func replaceRedirect(err error) error {
	if misdirected, isMisdirected := errors.AsType[*fleet.MisdirectedError](err); isMisdirected {
		owner, _ := misdirected.Index.FindCell(misdirected.Route.Cell)
		return newHTTPError(http.StatusMisdirectedRequest, "%s; %s", err.Error(), console.DescribeOwner(&owner))
	}
	return err
}

// readView reads the filter, after the handler has read its own parameters.
func (s *Server) readView(r *http.Request, p *parameters) (*console.View, error) {
	// An unknown rule is a warning of the view, which keeps its form.
	filter := api.IncidentFilter{Cluster: p.getCluster(), Tenant: p.getString("tenant"), Node: p.getString("node"), Rule: api.Rule(p.getString("rule"))}
	var view *console.View
	err := s.readCluster(r, p, filter.Cluster, nil, func() error {
		view = s.newView(r.Context(), filter)
		return nil
	})
	return view, replaceRedirect(err)
}

func (s *Server) getConsoleOverview(w http.ResponseWriter, r *http.Request) error {
	view, err := s.readView(r, readParameters(r))
	if err != nil {
		return err
	}
	overview := console.Overview{View: view, Now: s.node.GetCellTime(), Incidents: console.IncidentList{View: view}}
	s.setIncidentRows(r.Context(), &overview.Incidents)
	if overview.Alerts, err = s.listConsoleAlerts(r.Context(), view, 0); err != nil {
		return err
	}
	if overview.ShowsCounters() && view.IsConfirmed && !view.IsClusterUnknown() {
		s.readConsoleCounters(r.Context(), &overview)
	}
	if overview.SelectsSubjects() {
		s.countConsoleFindings(r.Context(), &overview)
	}
	return console.WriteView(w, "overview", &overview)
}

// countConsoleFindings counts those of one tenant or node, which the status does not.
func (s *Server) countConsoleFindings(ctx context.Context, overview *console.Overview) {
	ctx, cancel := context.WithTimeout(ctx, consoleTimeout)
	defer cancel()
	overview.IsCountCutShort = !overview.IsConfirmed || s.scanFindings(ctx, api.FindingQuery{IncidentFilter: overview.Filter}, func(line api.FindingLine) error {
		overview.CountFinding(&line.Finding)
		return nil
	}) != nil
}

// readConsoleCounters leaves them unknown if the cluster has no ledger, or is busy.
func (s *Server) readConsoleCounters(ctx context.Context, overview *console.Overview) {
	ctx, cancel := context.WithTimeout(ctx, consoleTimeout)
	defer cancel()
	// After an error the function may still run, so it shares nothing that is read then.
	var counters []api.Evidence
	filter := overview.Filter
	name, _ := action.SplitEpoch(filter.Cluster)
	err := s.node.ReadLedger(ctx, name, func(_ string, current *ledger.Ledger) {
		counters = current.ListCounterUsage(filter.Node, filter.Tenant)
	})
	if err == nil {
		overview.SetCounters(getScope(ctx).SelectCounters(counters))
	}
}

func (s *Server) listConsoleAlerts(ctx context.Context, view *console.View, before uint64) (console.AlertList, error) {
	list := console.AlertList{View: view}
	store, err := s.node.Verdicts()
	if err != nil {
		view.IsConfirmed = false
		return list, nil
	}
	filter := api.AlertFilter{Cluster: view.Filter.Cluster, Tenant: view.Filter.Tenant, Node: view.Filter.Node, Rule: view.Filter.Rule}
	query := api.AlertQuery{AlertFilter: filter, Before: before, Newest: console.PageLength + 1, SkipExpired: true}
	var alerts []api.Alert
	_, err = scanAlerts(ctx, store, query, func(_ uint64, line []byte) error {
		alerts = append(alerts, api.Alert{})
		return json.Unmarshal(line, &alerts[len(alerts)-1])
	})
	list.SetRows(alerts)
	return list, err
}

func (s *Server) getConsoleAlerts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	before := p.getInteger("before", 0, 1, math.MaxInt64)
	view, err := s.readView(r, p)
	if err != nil {
		return err
	}
	list, err := s.listConsoleAlerts(r.Context(), view, uint64(before))
	if err != nil {
		return err
	}
	return console.WriteView(w, "alerts", &list)
}

// findConsoleAlert also asks the other cells, because an alert stays in the cell that raised it when its incident moves.
func (s *Server) findConsoleAlert(w http.ResponseWriter, r *http.Request) (api.Alert, error) {
	alert, err := s.findAlert(r)
	if !errors.Is(err, verdict.ErrNotFound) && !errors.Is(err, verdict.ErrExpired) {
		return alert, err
	}
	fleetErr := s.readFleet(func(_ http.ResponseWriter, r *http.Request) error {
		found, err := s.fleetView.FindAlert(r.Context(), r.PathValue("id"))
		if err == nil {
			alert, err = selectAlert(r.Context(), *found)
		}
		return err
	})(w, r)
	if findStatusCode(fleetErr) == http.StatusNotFound {
		return alert, err
	}
	return alert, fleetErr
}

func (s *Server) getConsoleAlert(w http.ResponseWriter, r *http.Request) error {
	alert, err := s.findConsoleAlert(w, r)
	if err != nil {
		return err
	}
	explanation := display.Explanation{Alert: alert}
	name, _ := action.SplitEpoch(explanation.Alert.Cluster)
	view := s.newView(r.Context(), api.IncidentFilter{Cluster: name})
	explanation.Cluster = view.Status.IndexNewestEpochs()[name]
	explanation.Incidents = getScope(r.Context()).SelectIncidents(s.options.Incidents.List(view.Filter, true))
	if view.IsConfirmed {
		ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
		defer cancel()
		// After an error, the page says that the state of the subjects is unknown.
		_ = explanation.LoadFindings(func(query api.FindingQuery, visit func(api.FindingLine) error) error {
			return s.scanFindings(ctx, query, visit)
		})
	}
	return console.WriteView(w, "alert", &console.AlertPage{View: view, Explanation: &explanation})
}

func (s *Server) getConsoleIncidents(w http.ResponseWriter, r *http.Request) (err error) {
	p := readParameters(r)
	list := console.IncidentList{
		Search: p.getString("search"), IncludeResolved: p.getBool("resolved"), Offset: int(p.getInteger("offset", 0, 0, math.MaxInt32)),
	}
	if list.View, err = s.readView(r, p); err != nil {
		return err
	}
	s.setIncidentRows(r.Context(), &list)
	list.MayOmitResolved = list.IncludeResolved && s.options.Incidents.IsResolvedHistoryFull()
	return console.WriteView(w, "incidents", &list)
}

// setIncidentRows describes only the incidents of the page, unless it has a search.
func (s *Server) setIncidentRows(ctx context.Context, list *console.IncidentList) {
	list.SetRows(s.listIncidents(ctx, &list.Status, list.Filter, list.IncludeResolved, list.Search != ""))
	list.Incidents = slices.Clone(list.Incidents) // The page must not keep the whole list.
	annotate := incident.NewAnnotator(&list.Status)
	for index, outline := range list.Incidents {
		described, isKnown := s.options.Incidents.Find(outline.ID)
		annotate(&described)
		if selected, isVisible := getScope(ctx).SelectIncident(described); isKnown && isVisible {
			list.Incidents[index] = selected
		}
	}
}

func (s *Server) getConsoleIncident(w http.ResponseWriter, r *http.Request) error {
	// An incident's ID begins with its cluster.
	cluster, _, _ := strings.Cut(r.PathValue("id"), ":")
	name, _ := action.SplitEpoch(cluster)
	if known, isKnown := s.options.Incidents.Find(r.PathValue("id")); isKnown && known.Cluster == "" {
		name = ""
	}
	view := s.newView(r.Context(), api.IncidentFilter{Cluster: name})
	found, err := s.findIncident(r.Context(), r.PathValue("id"))
	if err != nil && !view.IsConfirmed {
		return errUnconfirmed
	}
	if err != nil {
		return replaceRedirect(err)
	}
	return console.WriteView(w, "incident", &console.IncidentPage{View: view, Incident: &found})
}

func (s *Server) getConsoleFindings(w http.ResponseWriter, r *http.Request) (err error) {
	p := readParameters(r)
	after := p.getString("after")
	var list console.FindingList
	if list.View, err = s.readView(r, p); err != nil {
		return err
	}
	if list.IsConfirmed && !list.IsClusterUnknown() {
		ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
		defer cancel()
		err = s.scanFindings(ctx, api.FindingQuery{IncidentFilter: list.Filter, After: after, Limit: console.PageLength}, func(line api.FindingLine) error {
			list.Findings = append(list.Findings, line)
			return nil
		})
	}
	list.IsCutShort = errors.Is(err, context.DeadlineExceeded)
	if err != nil && !list.IsCutShort {
		return err
	}
	return console.WriteView(w, "findings", &list)
}

func (s *Server) getConsoleSilences(w http.ResponseWriter, r *http.Request) error {
	view, err := s.readView(r, readParameters(r))
	if err != nil {
		return err
	}
	list := console.SilenceList{View: view, Now: s.node.GetCellTime()}
	list.SetRows(s.listSilences(true))
	ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
	defer cancel()
	for index := range list.Silences {
		if silence := &list.Silences[index]; view.IsConfirmed && silence.End.After(list.Now) {
			silence.Warning = s.describeUnknownNames(ctx, &view.Status, silence.IncidentFilter)
		}
	}
	return console.WriteView(w, "silences", &list)
}
