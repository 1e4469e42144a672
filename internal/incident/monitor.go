package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	reviewInterval = 500 * time.Millisecond
	// maxChanges keeps a command within the size limit of a control entry. The rest waits for the next review.
	maxChanges = 256
)

// Cell is the node on which a Monitor runs.
type Cell interface {
	Proposer
	Status() api.Status
	IsControlLeader() bool
	Config() *config.Config
	// GetDepartureGeneration returns the generation of the finished move by which another cell owns cluster, or 0.
	GetDepartureGeneration(cluster string) uint64
	// IsStanding and Findings answer from a ledger that has applied at least every committed verdict.
	IsStanding(ctx context.Context, cluster string, rule api.Rule, subjects []api.Subject) ([]bool, error)
	Findings(ctx context.Context, cluster string) ([]api.Finding, error)
}

// Monitor opens incidents for clusters that stay unchecked, and unmutes and resolves incidents.
type Monitor struct {
	cell    Cell
	tracker *Tracker
	// uncheckedSince is kept on followers too, so that an election does not restart the delay.
	uncheckedSince map[string]time.Time
	scans          map[string]findingsScan
}

// NewMonitor returns the monitor of the tracker that is part of cell.
func NewMonitor(cell Cell, tracker *Tracker) *Monitor {
	return &Monitor{cell: cell, tracker: tracker, scans: map[string]findingsScan{}}
}

// Run reviews the incidents until ctx ends.
func (m *Monitor) Run(ctx context.Context, logger *slog.Logger) {
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		if err := m.Review(ctx, time.Now()); err != nil && ctx.Err() == nil {
			logger.Warn("incident review failed", "error", err)
		}
	}, reviewInterval)
}

// Review proposes the changes that are due at now, if this node is the control leader and has quorum.
func (m *Monitor) Review(ctx context.Context, now time.Time) error {
	// The records are read before the ledger, so that an alert raised in between invalidates a resolution.
	records := m.tracker.copyOpenRecords()
	status := m.cell.Status()
	m.recordUnchecked(status, now)
	if !status.Quorum || !m.cell.IsControlLeader() {
		return nil
	}
	changes, queryErr := m.listChanges(ctx, status, records, now)
	due := command{Open: m.listUncheckedIncidents(status, records, now), Changes: changes}
	if len(due.Open)+len(due.Changes) == 0 {
		return queryErr
	}
	return errors.Join(queryErr, proposeCommand(ctx, m.cell, due))
}

// listChanges returns the due changes and the first failed ledger query. Such a failure keeps only that incident open.
func (m *Monitor) listChanges(ctx context.Context, status api.Status, records map[string]record, now time.Time) (changes []change, queryErr error) {
	newestEpochs := status.IndexNewestEpochs()
	var isEvaluatorBlocked bool
	for key, open := range records {
		var resolution api.Resolution
		if !isEvaluatorBlocked {
			var err error
			name, _ := action.SplitEpoch(open.Cluster)
			resolution, err = m.decideResolution(ctx, &open, newestEpochs[name], now)
			queryErr, isEvaluatorBlocked = cmp.Or(queryErr, err), errors.Is(err, context.DeadlineExceeded)
		}
		if resolution != "" || open.Muted && !m.cell.Config().IsMuted(open.Cluster, open.Rule, now) {
			changes = append(changes, change{key, open.ID, open.AlertCount, resolution})
		}
		if len(changes) == maxChanges {
			break
		}
	}
	return changes, queryErr
}

// recordUnchecked leaves out the reasons that describe this node rather than a cluster.
func (m *Monitor) recordUnchecked(status api.Status, now time.Time) {
	previous := m.uncheckedSince
	m.uncheckedSince = map[string]time.Time{}
	for _, cluster := range status.Clusters {
		if !cluster.IsUnchecked() || cluster.Reason == api.ReasonNoQuorum || cluster.Reason == api.ReasonCatchingUp {
			continue
		}
		m.uncheckedSince[cluster.Cluster] = cmp.Or(previous[cluster.Cluster], now)
	}
}

func (m *Monitor) listUncheckedIncidents(status api.Status, records map[string]record, now time.Time) []api.Incident {
	const rule = api.IncidentClusterUnchecked
	settings := m.cell.Config()
	var incidents []api.Incident
	for _, cluster := range status.Clusters {
		since, isUnchecked := m.uncheckedSince[cluster.Cluster]
		_, isOpen := records[formatGroupKey(cluster.Cluster, rule, "")]
		if !isUnchecked || isOpen || now.Sub(since) < settings.Incidents.GetUncheckedAfter() {
			continue
		}
		incidents = append(incidents, api.Incident{
			// An idle cluster can become unchecked twice at one version, so the ID includes the time.
			ID:      fmt.Sprintf("%s:%s:%d", action.FormatID(cluster.Cluster, cluster.CheckedVersion), rule, now.Unix()),
			Cluster: cluster.Cluster, Rule: rule, Severity: api.SeverityCritical,
			Summary:     fmt.Sprintf("%s is unchecked after version %d: %s", cluster.Cluster, cluster.CheckedVersion, cluster.Reason),
			Description: "Violations in this cluster may go unreported. Run plimsoll status.",
			OpenedAt:    now.UTC(), UpdatedAt: now.UTC(), Muted: settings.IsMuted(cluster.Cluster, rule, now),
		})
	}
	return incidents[:min(len(incidents), maxChanges)]
}
