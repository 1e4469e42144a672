package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sourcegraph/conc/iter"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/fleet/limits"
)

const (
	limitSampleInterval = time.Second
	// A cluster or a cell that takes longer to answer is unchecked.
	clusterUsageTimeout = time.Second
	cellUsageTimeout    = 2 * time.Second
	maxUsageReads       = 64
)

// readUsage reads each ledger after the status that calls it current, so it is at least as new.
func (s *Server) readUsage(ctx context.Context) (api.CellUsage, error) {
	if err := s.node.ConfirmRead(ctx); err != nil {
		return api.CellUsage{}, err
	}
	status := s.reader.GetStatus()
	if !status.Ready || status.AwaitsDirectory {
		return api.CellUsage{}, newHTTPError(http.StatusServiceUnavailable, "the node is catching up, or its cell awaits the directory")
	}
	ctx, cancel := context.WithTimeout(ctx, clusterUsageTimeout)
	defer cancel()
	clusters := slices.DeleteFunc(status.Clusters, func(listed api.ClusterStatus) bool { return listed.Retired })
	reader := iter.Mapper[api.ClusterStatus, api.ClusterUsage]{MaxGoroutines: maxUsageReads}
	return api.CellUsage{
		Clusters:  reader.Map(clusters, func(listed *api.ClusterStatus) api.ClusterUsage { return s.readClusterUsage(ctx, listed) }),
		IsStandby: s.options.Ownership.IsLimitStandby(), TakenOverBreaches: s.options.Incidents.ListTakenOverBreaches(),
	}, nil
}

func (s *Server) readClusterUsage(ctx context.Context, listed *api.ClusterStatus) api.ClusterUsage {
	usage := api.ClusterUsage{Cluster: listed.Cluster, Version: listed.CheckedVersion, Reason: listed.Reason}
	if listed.State != api.StateCurrent {
		return usage
	}
	// The task can still run after a timeout, so it has a value of its own.
	var read api.ClusterUsage
	name, _ := action.SplitEpoch(listed.Cluster)
	err := s.node.ReadLedger(ctx, name, func(epoch string, current *ledger.Ledger) {
		read = api.ClusterUsage{Cluster: epoch, Version: current.Version(), Amounts: current.ListUsage()}
		read.UncoveredRules = limits.ListUncoveredRules(current.Coverage())
	})
	if err == nil {
		return read
	}
	if !errors.Is(err, cluster.ErrNoLedger) || listed.CheckedVersion > 0 {
		usage.Reason = api.ReasonBehind
	}
	return usage
}

func (s *Server) getUsage(w http.ResponseWriter, r *http.Request) error {
	usage, err := s.readUsage(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, usage)
}

// collectUsage fails if this node cannot answer for its own cell. If it cannot list the other cells, it also returns
// reports that give a lower bound.
func (s *Server) collectUsage(ctx context.Context) ([]limits.CellReport, error) {
	return limits.CollectReports(func() ([]limits.CellReport, error) { return s.askCellsForUsage(ctx) },
		func() map[string]api.Move { return s.options.Ownership.Index().CellMap().Moves })
}

func (s *Server) askCellsForUsage(ctx context.Context) ([]limits.CellReport, error) {
	ctx, cancel := context.WithTimeout(ctx, cellUsageTimeout)
	defer cancel()
	own, err := s.readUsage(ctx)
	if err != nil {
		return nil, err
	}
	ownReport := limits.CellReport{Cell: s.options.Ownership.Cell(), Usage: own}
	if err := s.fleetView.CheckListedCells(ctx); err != nil {
		return []limits.CellReport{ownReport, {Cell: s.options.Ownership.Index().CellMap().Directory, Err: err}}, err
	}
	return append(s.fleetView.ListOtherUsage(ctx), ownReport), nil
}

func (s *Server) getLimits(w http.ResponseWriter, r *http.Request) error {
	reports, err := s.collectUsage(client.WithToken(r.Context(), getBearerSecret(r)))
	if err != nil {
		return err
	}
	var statuses []api.LimitStatus
	for _, limit := range s.node.Config().FleetLimits {
		statuses = append(statuses, limits.BuildStatus(&limit, reports))
	}
	return writeDocuments(s, w, r, statuses)
}

// selectWatchedLimits returns the limits that this cell samples, and LimitUpdate.Standby. Those of a shared configuration
// belong to the directory's cell. A standby samples them while that is silent, and until the breaches that it has taken
// over have ended. It first ends those from before the configuration was shared.
func (s *Server) selectWatchedLimits(hasBreaches bool) (watched []config.FleetLimit, standby string) {
	ownership, configured := s.options.Ownership, s.node.Config().FleetLimits
	if !ownership.HasSharedConfig() || ownership.Cell() == ownership.Index().CellMap().Directory {
		return configured, ""
	}
	hasTakenOver := len(s.options.Incidents.ListTakenOverBreaches()) > 0
	if ownership.IsLimitStandby() && (hasTakenOver || !hasBreaches && ownership.IsDirectorySilent()) {
		return configured, ownership.Cell()
	}
	return nil, ""
}

// watchLimits opens and ends the incidents of fleet limits, while this node leads its cell.
func (s *Server) watchLimits(ctx context.Context) {
	var watcher limits.Watcher
	startTime := time.Now()
	wait.NonSlidingUntilWithContext(ctx, func(ctx context.Context) {
		active, nextNumber := s.options.Incidents.ListLimitBreaches()
		configured, standby := s.selectWatchedLimits(len(active) > 0)
		isDecided := len(configured) == 0
		defer func() { s.options.Incidents.SetLimitsUndecided(!isDecided) }()
		if len(configured)+len(active) == 0 || !s.node.IsControlLeader() {
			watcher = limits.Watcher{}
			return
		}
		sampleStart := time.Since(startTime)
		reports, _ := s.collectUsage(ctx)
		if reports == nil {
			return // The node pages for itself if that lasts.
		}
		update := watcher.AddSample(configured, reports, active, sampleStart, time.Since(startTime))
		isDecided = watcher.IsDecided()
		if len(update.Begun)+len(update.Ended) == 0 {
			return
		}
		update.Number, update.Standby = nextNumber, standby
		ctx, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		if err := incident.ProposeLimitUpdate(ctx, s.node, &update); err != nil {
			s.options.Logger.Warn("could not record a change of the fleet limits' breaches; retrying", "error", err)
		}
	}, limitSampleInterval)
}
