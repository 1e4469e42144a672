package node

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// FeatureVersion is the newest format and rule version of this release. A release that changes a stored format or
// a verdict raises it, and behaves as before until the control log has activated the new value.
const FeatureVersion = cluster.MaxFeatureVersion

// The defaults of Options. journal/catch-up.md has the measurements behind them.
const (
	DefaultMemoryLimitBytes      = 3 << 30
	DefaultGapTimeout            = 30 * time.Minute
	DefaultCheckpointInterval    = time.Minute
	DefaultCheckpointBytes       = 1 << 30
	DefaultHistoryAge            = 6 * time.Hour
	DefaultHistoryBytes          = 1536 << 20
	DefaultDiskReserveBytes      = 1 << 30
	DefaultCatchUpBytesPerSecond = 80 << 20
	DefaultMaxClusters           = 4096
	DefaultMaxReplayActions      = 2_000_000
)

// Below defaultMinPackedClusters, separate files cost little and leave no unused parts.
const defaultMinPackedClusters = 64

// maxPinnedBytes holds about 0.5 s of the highest load, which is how far admission can reorder it.
const maxPinnedBytes = 256 << 20

// StateMachine is replicated state that another package keeps on top of the control log.
type StateMachine = pipeline.StateMachine

// Options configures a Node. A zero field selects its default, and none may be negative.
type Options struct {
	// Name identifies the node in its cell. Required.
	Name string
	// CellName is the name of the cell in its fleet, or empty.
	CellName string
	// DataDirectory is on Platform.Disk. Required.
	DataDirectory string
	// Peers maps the name of each member to its address. It is empty for a cell of one.
	Peers map[string]string
	// Routing is fixed when the cell forms.
	Routing ingest.Routing

	// GapTimeout is how long a chain may make no progress on a gap before the gap is declared lost.
	GapTimeout time.Duration

	// A checkpoint is written after CheckpointInterval or CheckpointBytes of action logs, whichever comes first.
	CheckpointInterval time.Duration
	CheckpointBytes    int64
	// History limits older checkpoints and logs. nil selects the defaults.
	History *checkpoint.History
	// DiskReserveBytes is kept free, besides the space for two checkpoints. At most a tenth of the disk is taken.
	DiskReserveBytes int64
	// CatchUpBytesPerSecond limits the download of a checkpoint, and the log entries sent to a peer that lags.
	CatchUpBytesPerSecond int64
	// MaxReplayActions is the lag up to which a node replays the logs instead of downloading a small checkpoint.
	MaxReplayActions int64
	// MaxClusters is the number of clusters, epochs included, at which the node refuses actions of new ones.
	MaxClusters int
	// MemoryLimitBytes is the memory of the process. Half of it is for the ledgers, and the rest for queues, caches and
	// garbage.
	MemoryLimitBytes int64

	// Replica and Cluster hold tuning values of those packages. Open fills in identity, storage and callbacks.
	Replica replica.Options
	Cluster cluster.Options
	// MaxQueuedBytes is pipeline.Options.MaxQueuedBytes.
	MaxQueuedBytes int64
	// InMemoryStores keeps verdicts and version history in memory between checkpoints. A simulation needs it,
	// because Pebble runs goroutines of its own.
	InMemoryStores bool
	// BlockEntryCount is kv.Options.BlockEntryCount. With a small one, a short simulation has history to fetch.
	BlockEntryCount int
	// MinPackedClusters is the number of small clusters from which a checkpoint writes them to packs.
	MinPackedClusters int
	// ManyClusterCount is pipeline.Options.ManyClusterCount.
	ManyClusterCount int
	// ReadMovedEpochs, unless it is nil, returns the status of each epoch of those clusters of names that have moved to other cells.
	ReadMovedEpochs func(ctx context.Context, names []string) (map[string]api.ClusterStatus, error)
	// CheckSecrets, unless it is nil, fails if the node cannot read a secret that the configuration names.
	CheckSecrets func(*config.Config) error
	// GetArchivedIndexes, unless it is nil, returns the index of each group after which the archive still needs the log at
	// the cell time now, or nil. hasCapacity says that the node can afford to keep the log for a long time.
	GetArchivedIndexes func(now time.Time, hasCapacity bool) []uint64
	// FeatureVersion replaces the constant of that name, to test upgrades.
	FeatureVersion uint64
	// KeepsFeatureVersion keeps a cell that has data from activating a later feature version.
	KeepsFeatureVersion bool
	// CoreCount sizes the pools of workers. The default is GOMAXPROCS.
	CoreCount int
	// GetUtilization returns the node's api.Member.Utilization. It may be nil.
	GetUtilization func() float64
	// GetCPUTime returns the CPU time of the process. If it is nil, the node never counts as starved.
	GetCPUTime func() time.Duration

	StateMachines map[string]StateMachine
	Logger        *slog.Logger
	// OnFailure is called on the loop if the node cannot go on without an operator. Required.
	OnFailure func(error)
}

func (o *Options) applyDefaults() {
	o.Routing.ShardCount = cmp.Or(o.Routing.ShardCount, ingest.DefaultShardCount)
	o.MemoryLimitBytes = cmp.Or(o.MemoryLimitBytes, DefaultMemoryLimitBytes)
	o.GapTimeout = cmp.Or(o.GapTimeout, DefaultGapTimeout)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, DefaultCheckpointInterval)
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, DefaultCheckpointBytes)
	o.History = cmp.Or(o.History, &checkpoint.History{Age: DefaultHistoryAge, Bytes: DefaultHistoryBytes})
	o.DiskReserveBytes = cmp.Or(o.DiskReserveBytes, DefaultDiskReserveBytes)
	o.CatchUpBytesPerSecond = cmp.Or(o.CatchUpBytesPerSecond, DefaultCatchUpBytesPerSecond)
	o.MinPackedClusters = cmp.Or(o.MinPackedClusters, defaultMinPackedClusters)
	o.MaxReplayActions = cmp.Or(o.MaxReplayActions, DefaultMaxReplayActions)
	o.MaxClusters = cmp.Or(o.MaxClusters, DefaultMaxClusters)
	o.FeatureVersion = cmp.Or(o.FeatureVersion, FeatureVersion)
	o.CoreCount = cmp.Or(o.CoreCount, runtime.GOMAXPROCS(0))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

func (o *Options) getTotalLedgerBytes() int64 { return o.MemoryLimitBytes / 2 }

func (o *Options) getIncidentBytes() int64 { return o.MemoryLimitBytes / 16 }

// getMaxPinnedBytes returns 0 if Cluster.SpillBytes is set, which is then the whole bound.
func (o *Options) getMaxPinnedBytes() int64 {
	if o.Cluster.SpillBytes != 0 {
		return 0
	}
	return min(o.MemoryLimitBytes/16, maxPinnedBytes)
}
