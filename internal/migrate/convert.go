package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/incidents"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// convertResult returns one result for all clusters of a cut, so that retention decides as it did in release 0.1.0.
func convertResult(source *legacy.Result) *cluster.Result {
	converted := new(cluster.Result)
	for index := range source.Clusters {
		decided := &source.Clusters[index]
		converted.Outcome.Epochs = append(converted.Outcome.Epochs, cluster.EpochOutcome{
			Cluster: decided.Cluster, Evaluated: decided.Evaluated, Unchecked: decided.Unchecked, Unmatched: decided.Unmatched,
			Heartbeat: decided.Heartbeat, SnapshotApplied: decided.SnapshotApplied, State: convertChainState(decided.State),
			Documents: cluster.Documents{
				Alerts: decided.Alerts, LostWindows: decided.LostWindows, Faults: decided.Faults,
				HasCoverage: decided.SnapshotApplied, Coverage: decided.Coverage,
			},
		})
	}
	return converted
}

func convertChainState(source legacy.ChainState) cluster.ChainState {
	return cluster.ChainState{
		End: source.End, Highest: source.Highest, Gap: source.Gap, TimeoutCount: source.TimeoutCount,
		NeedsSnapshot: source.NeedsSnapshot, Failed: source.Failed, Retired: source.Retired,
	}
}

// convert returns the state after the entries at indexes, the last of which has the time now. It must not depend on
// the checkpoint from which the replay started, since every node has to reach the same one.
func (r *replay) convert(settings *config.Config, indexes []uint64, now time.Time) (pipeline.Initial, error) {
	state := control.NewState()
	state.Config = settings
	state.Time = now
	configure := state.BuildConfigure()
	// The logs lack this revision, so the leader copies it to each. Even an idle cluster then reports its findings.
	state.Revision++

	initial := pipeline.Initial{
		Control:  pipeline.SavedControl{Index: indexes[replica.ControlGroup], State: state},
		Verdicts: r.verdicts, Blocks: cluster.NewBlockStore(r.evaluator.Store), Volume: r.volume,
	}
	for _, index := range indexes[1:] {
		initial.Logs = append(initial.Logs, pipeline.LogState{Index: index, Configure: configure})
	}
	options, routing := r.options.Cluster, ingest.Routing{ShardCount: len(initial.Logs)}
	options.Blocks = initial.Blocks
	clusters := map[string]*cluster.Cluster{}
	for _, name := range r.listClusterNames() {
		converted, err := r.convertCluster(name, configure, now, options)
		if err != nil {
			return initial, err
		}
		clusters[name] = converted
		initial.Clusters = append(initial.Clusters, pipeline.LoadedCluster{Cluster: converted, CoveredIndex: indexes[routing.SelectShard(name)]})
	}
	var err error
	if initial.Control.Machines, err = r.convertExtensions(clusters, settings, now); err != nil {
		return initial, err
	}
	// The source of an unfinished import sends the cluster again.
	chunks := kv.Key(legacy.ChunkPrefix)
	return initial, errors.Join(r.evaluator.Store.DeletePrefixes(chunks), r.verdicts.GetKeyValues().DeletePrefixes(chunks), r.verdicts.FinishMigration())
}

func (r *replay) listClusterNames() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(r.evaluator.Epochs)), maps.Keys(r.evaluator.Moves))
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *replay) convertCluster(name string, configure *cluster.Configure, now time.Time, options cluster.Options) (*cluster.Cluster, error) {
	move := r.evaluator.Moves[name]
	imported := cluster.Imported{
		Ownership: cluster.Ownership{Generation: move.Generation, IsFenced: move.Sealed, IsDropped: move.Dropped},
		Clock:     now, HistoryClock: cluster.AgeClock(r.evaluator.Clock),
		LedgerConfigure: &cluster.Configure{FeatureVersion: legacy.FeatureVersion, Evaluation: configure.Evaluation},
	}
	if move.Dropped {
		return cluster.Import(name, configure, imported, options)
	}
	for _, epoch := range r.evaluator.Epochs[name] {
		state, err := convertChain(epoch)
		if err != nil {
			return nil, fmt.Errorf("convert the chain of cluster %s: %w", epoch.Name, err)
		}
		if epoch.Ledger != nil {
			imported.LedgerConfigure.ApplyTo(epoch.Ledger)
			// Nodes replay from different checkpoints, so they must not keep how the conditions came about.
			epoch.Ledger.ResetConditions(now)
		}
		imported.Epochs = append(imported.Epochs, cluster.ImportedEpoch{
			Name: epoch.Name, Chain: state, Reported: convertChainState(epoch.Reported), Ledger: epoch.Ledger,
		})
	}
	return cluster.Import(name, configure, imported, options)
}

// convertChain relies on chain.State having kept the JSON fields of release 0.1.0, and the chain its stored blocks.
func convertChain(epoch *legacy.Epoch) (state *chain.State, err error) {
	encoded := []byte("null")
	if epoch.Chain != nil {
		if encoded, err = epoch.Chain.EncodeState(); err != nil {
			return nil, err
		}
	}
	err = json.Unmarshal(encoded, &state)
	return state, err
}

// convertExtensions returns the snapshots of the state machines, which have kept the names of the extensions.
func (r *replay) convertExtensions(clusters map[string]*cluster.Cluster, settings *config.Config, now time.Time) (map[string][]byte, error) {
	leases, leasesErr := json.Marshal(r.leases)
	moves, movesErr := json.Marshal(r.moves)
	converted, incidentsErr := r.incidents.Convert(describeCell(clusters, settings, now))
	snapshots := map[string][]byte{legacy.ExtensionLeases: leases, legacy.ExtensionMoves: moves, legacy.ExtensionIncidents: converted}
	return snapshots, errors.Join(leasesErr, movesErr, incidentsErr)
}

func describeCell(clusters map[string]*cluster.Cluster, settings *config.Config, now time.Time) incidents.Cell {
	cell := incidents.Cell{Time: now, Settings: settings, Clusters: map[string]incidents.Cluster{}}
	for name, converted := range clusters {
		described := incidents.Cluster{Ownership: converted.Ownership()}
		// The only error says that there is no ledger. No step runs before the conversion ends.
		_ = converted.ReadLedger(func(epoch string, current *ledger.Ledger) {
			described.Epoch = epoch
			described.Ledger = current
		})
		cell.Clusters[name] = described
	}
	return cell
}
