package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/response"
)

const (
	// maxArchivedIncidentDuration bounds the time that a report replays from the archive.
	maxArchivedIncidentDuration = 24 * time.Hour
	// alertDelayMargin is how long before its alert an action is searched for in the archive.
	alertDelayMargin = 5 * time.Minute
)

// incidentReader passes a builder the actions and the alerts of an incident.
type incidentReader struct {
	command  *cobra.Command
	flags    *clientFlags
	cell     *client.Client
	incident api.Incident
	builder  *response.ReportBuilder
	// firstRaisedAt is zero if the first alert is not retained.
	firstRaisedAt time.Time
}

func buildReport(command *cobra.Command, flags *clientFlags, cell *client.Client, id string) (*response.Report, error) {
	incident, err := getClusterIncident(command.Context(), cell, id)
	if client.GetStatusCode(err) == http.StatusNotFound {
		incident, err = findFormerIncident(command.Context(), cell, id, err)
	}
	if err != nil {
		return nil, err
	}
	reader := incidentReader{command: command, flags: flags, cell: cell, incident: incident, builder: response.NewReportBuilder(&incident)}
	if !reader.builder.IsComplete() {
		err = reader.readIncident()
	}
	if err == nil && !reader.builder.IsComplete() {
		err = reader.readLaterEpochs()
	}
	return reader.builder.Finish(), err
}

// findFormerIncident returns the incident id if it was resolved before its cluster moved, and otherwise notFound.
func findFormerIncident(ctx context.Context, cell *client.Client, id string, notFound error) (api.Incident, error) {
	cluster, _, _ := strings.Cut(id, ":")
	incidents, err := cell.FindFormerIncidents(ctx, api.IncidentFilter{Cluster: cluster})
	if index := slices.IndexFunc(incidents, func(listed api.Incident) bool { return listed.ID == id }); index >= 0 {
		return incidents[index], response.CheckCluster(&incidents[index])
	}
	return api.Incident{}, errors.Join(notFound, err)
}

func isUnavailable(err error) bool {
	return slices.Contains([]int{http.StatusForbidden, http.StatusNotFound, http.StatusGone}, client.GetStatusCode(err))
}

func (r *incidentReader) printWarning(format string, arguments ...any) {
	r.command.PrintErrln(display.Escape(fmt.Sprintf(format, arguments...)))
}

func (r *incidentReader) readIncident() error {
	ownerErr := r.replayOwnerExport(r.builder.GetNextVersion())
	if !isUnavailable(ownerErr) {
		return ownerErr
	}
	if err := r.readAlerts(); err != nil {
		return err
	}
	if client.GetStatusCode(ownerErr) != http.StatusForbidden {
		if err := r.replayEarlierActions(); err != nil {
			return err
		}
	}
	if !r.builder.HasReplayed() {
		r.printWarning("The actions of cluster %s are not available: %v", r.incident.Cluster, ownerErr)
	}
	if r.builder.IsComplete() {
		return nil
	}
	err := r.replayOwnerExport(r.builder.GetNextVersion())
	if isUnavailable(err) {
		err = r.replayOwnerExport(0)
	}
	if isUnavailable(err) {
		return nil
	}
	return err
}

// readLaterEpochs follows the conditions that stand at the end of the incident's epoch, as far as the owner has the history.
func (r *incidentReader) readLaterEpochs() error {
	name, _ := action.SplitEpoch(r.incident.Cluster)
	status, err := r.cell.ClusterStatus(r.command.Context(), name)
	if err != nil {
		return nil //nolint:nilerr // The report states that a condition still stood.
	}
	slices.SortFunc(status.Clusters, func(a, b api.ClusterStatus) int { return cluster.CompareEpochs(a.Cluster, b.Cluster) })
	for _, epoch := range status.Clusters {
		if cluster.CompareEpochs(epoch.Cluster, r.incident.Cluster) <= 0 || epoch.CheckedVersion == 0 {
			continue
		}
		exported, err := r.cell.DownloadExport(r.command.Context(), epoch.Cluster, 0, math.MaxInt64)
		if isUnavailable(err) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("export the actions of cluster %s: %w", epoch.Cluster, err)
		}
		if !r.builder.StartEpoch(epoch.Cluster) {
			return exported.Close()
		}
		if err := r.replayExport(exported); err != nil {
			return err
		}
	}
	return nil
}

// replayOwnerExport replays the history of the cluster's cell from the version from, or all of it for 0.
func (r *incidentReader) replayOwnerExport(from int64) error {
	exported, err := r.cell.DownloadExport(r.command.Context(), r.incident.Cluster, from, math.MaxInt64)
	if err != nil {
		return fmt.Errorf("export the actions of cluster %s: %w", r.incident.Cluster, err)
	}
	return r.replayExport(exported)
}

func (r *incidentReader) replayExport(exported io.ReadCloser) error {
	defer exported.Close()
	if err := r.builder.Replay(exported); err != nil {
		return fmt.Errorf("replay the actions of cluster %s: %w", r.incident.Cluster, err)
	}
	return nil
}

// replayEarlierActions replays what precedes the owner's history, from the former cells or else from the archive.
func (r *incidentReader) replayEarlierActions() error {
	cellMap, err := r.cell.CellMap(r.command.Context())
	if err == nil {
		err = r.replayFormerCells(cellMap.Cells)
	}
	if err != nil || r.builder.HasReplayed() || r.firstRaisedAt.IsZero() {
		return err
	}
	r.replayArchive(cellMap.Cells)
	return r.replayFormerCells(cellMap.Cells)
}

// replayFormerCells continues the replay for as long as one of cells has the next version.
func (r *incidentReader) replayFormerCells(cells []api.Cell) error {
	for from := int64(0); len(cells) > 1 && !r.builder.IsComplete() && from < r.builder.GetNextVersion(); {
		from = r.builder.GetNextVersion()
		// A failure is no error, because the report states which versions it lacks.
		if exported, downloadErr := r.cell.DownloadFormerExport(r.command.Context(), r.incident.Cluster, from); downloadErr == nil {
			if err := r.replayExport(exported); err != nil {
				return err
			}
		}
	}
	return nil
}

// replayArchive replays the incident's time from the first archive of cells that has it. cells is empty outside a fleet.
func (r *incidentReader) replayArchive(cells []api.Cell) {
	until := r.firstRaisedAt.Add(maxArchivedIncidentDuration)
	for _, limit := range []time.Time{r.incident.ResolvedAt, time.Now()} {
		if !limit.IsZero() && limit.Before(until) {
			until = limit
		}
	}
	if len(cells) < 2 {
		cells = []api.Cell{{}}
	}
	var failures []error
	for _, cell := range cells {
		window := archiveWindowFlags{timeline: cell.Name}
		window.since.Time, window.until.Time = r.firstRaisedAt.Add(-alertDelayMargin), until
		err := window.readArchivedExport(r.command, r.flags, r.incident.Cluster, r.builder.GetNextVersion(), r.builder.Replay)
		if err == nil || errors.Is(err, errNoArchive) {
			return
		}
		failures = append(failures, err)
	}
	r.printWarning("Warning: cannot replay the incident from the archive: %v", errors.Join(failures...))
}

// readAlerts passes the builder every retained alert of the incident, from all cells.
func (r *incidentReader) readAlerts() error {
	ctx := r.command.Context()
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: r.incident.Cluster}, SkipExpired: true}
	for _, id := range slices.Compact([]string{r.incident.FirstAlertID, r.incident.LastAlertID}) {
		if id == "" {
			continue
		}
		alert, err := r.cell.Alert(ctx, id)
		if isUnavailable(err) {
			continue
		}
		if err != nil {
			return fmt.Errorf("read the alert %s: %w", id, err)
		}
		r.builder.AddAlert(alert)
		if id == r.incident.FirstAlertID {
			r.firstRaisedAt, query.Since = alert.RaisedAt, alert.RaisedAt
		} else {
			query.Until = alert.RaisedAt.Add(time.Millisecond)
		}
	}
	if r.incident.AlertCount <= 2 {
		return nil
	}
	err := r.cell.ScanFleetAlerts(ctx, "", query, func(line api.FleetAlert) error {
		if line.Alert != nil {
			r.builder.AddAlert(*line.Alert)
		}
		return nil
	})
	if client.GetStatusCode(err) == http.StatusNotFound { // The cell belongs to no fleet.
		err = r.cell.ScanAlerts(ctx, query, func(alert api.Alert) error {
			r.builder.AddAlert(alert)
			return nil
		})
	}
	if err != nil {
		r.printWarning("Warning: cannot read all alerts of cluster %s: %v", r.incident.Cluster, err)
	}
	return ctx.Err()
}
