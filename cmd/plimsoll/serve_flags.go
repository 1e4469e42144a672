package main

import (
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// serveFlags holds the flags of serve.
type serveFlags struct {
	api               apiFlags
	node              node.Options
	peerListenAddress string
	runtimeDirectory  string
	profilingAddress  string
	logLevel          slog.Level
	indexPeriod       time.Duration
	// archiveURL, unless it is "", replaces archive.url in this process. Only cells failover sets it.
	archiveURL string
}

func (f *serveFlags) register(command *cobra.Command) {
	f.api.register(command)
	flags, options := command.Flags(), &f.node
	options.GetCPUTime = host.GetCPUTime
	sizeVar := func(target *int64, name string, defaultValue int64, usage string) {
		*target = defaultValue
		flags.Var((*byteSize)(target), name, usage)
	}
	flags.StringVar(&options.Name, "name", "n1", "`name` of this node in its cell")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` of the logs and checkpoints (required)")
	flags.StringToStringVar(&options.Peers, "peers", nil, "`NAME=HOST:PORT,...` of every node of the cell; omit for a cell of one")
	flags.StringVar(&f.peerListenAddress, "peer-listen", "", "`HOST:PORT` on which to listen for peers (default: this node's entry in --peers)")
	flags.StringVar(&f.runtimeDirectory, "runtime-dir", "", "`directory` of the restart proof; never on the data disk (default: under /dev/shm)")
	flags.StringVar(&f.profilingAddress, "pprof-listen", "", "loopback `HOST:PORT` on which to serve Go profiles")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level` of the log: debug, info, warn or error")

	flags.IntVar(&options.Routing.ShardCount, "shards", ingest.DefaultShardCount, "number of action logs; equal on all nodes and fixed when the cell forms")
	flags.IntVar(&options.Cluster.Ledger.Shards, "ledger-shards", ledger.DefaultShards, "number of tenant ledgers and of counter owners in each cluster")
	flags.DurationVar(&options.GapTimeout, "gap-timeout", node.DefaultGapTimeout, "time without progress after which a gap is declared lost")
	flags.DurationVar(&options.Replica.ElectionTimeout, "election-timeout", replica.DefaultElectionTimeout, "least time without a leader before an election")

	options.History = &checkpoint.History{}
	flags.DurationVar(&options.CheckpointInterval, "checkpoint-interval", node.DefaultCheckpointInterval, "time after which a checkpoint is written")
	sizeVar(&options.CheckpointBytes, "checkpoint-log-size", node.DefaultCheckpointBytes, "log growth after which a checkpoint is written")
	flags.DurationVar(&options.History.Age, "history-age", node.DefaultHistoryAge, "time for which older checkpoints and logs are kept for export")
	sizeVar(&options.History.Bytes, "history-size", node.DefaultHistoryBytes, "limit on older checkpoints and logs")
	flags.DurationVar(&f.indexPeriod, "archive-index-period", archiveindex.DefaultPeriod, "time that each set of Parquet files in the archive covers; with 0 this node writes none")
	sizeVar(&options.DiskReserveBytes, "disk-reserve", node.DefaultDiskReserveBytes, "free space, besides two checkpoints, below which actions are refused (at most 10% of the disk)")
	sizeVar(&options.CatchUpBytesPerSecond, "catch-up-rate", node.DefaultCatchUpBytesPerSecond, "bytes per second that a node which is behind copies from a peer")
	flags.Int64Var(&options.MaxReplayActions, "max-replay-actions", node.DefaultMaxReplayActions, "lag above which a node copies a peer's checkpoint instead of replaying the logs")
	flags.IntVar(&options.MaxClusters, "max-clusters", node.DefaultMaxClusters, "number of clusters, epochs included, at which actions of new ones are refused")
	sizeVar(&options.MemoryLimitBytes, "memory-limit", 0, "memory of the process, half of which is for ledgers (default: GOMEMLIMIT, or 90% of the cgroup's limit, RLIMIT_DATA or the machine)")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
}

func (f *serveFlags) validate(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() != "string" && strings.HasPrefix(flag.Value.String(), "-") {
			err = fmt.Errorf("--%s must not be negative", flag.Name)
		}
	})
	if err != nil {
		return err
	}
	if f.indexPeriod != 0 && (f.indexPeriod < time.Second || time.Hour%f.indexPeriod != 0 || f.indexPeriod%time.Second != 0) {
		return fmt.Errorf("--archive-index-period is %s, expected 0 or a whole number of seconds that divides 1h", f.indexPeriod)
	}
	if shardCount := f.node.Cluster.Ledger.Shards; shardCount > ledger.MaxShards {
		return fmt.Errorf("--ledger-shards is %d, expected at most %d", shardCount, ledger.MaxShards)
	}
	if err := node.ValidateName(f.node.Name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(f.node.Peers)) {
		if err := node.ValidateMember(name, f.node.Peers[name]); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
	}
	if len(f.node.Peers) > 0 && f.node.Peers[f.node.Name] == "" && f.peerListenAddress == "" {
		return fmt.Errorf("--peers has no entry for --name %s", f.node.Name)
	}
	return nil
}

// byteSize is a flag value such as 512Mi.
type byteSize int64

func (s *byteSize) Set(text string) error { return (*config.Quantity)(s).UnmarshalJSON([]byte(text)) }

func (s *byteSize) String() string {
	return action.FormatAmount(big.NewInt(int64(*s)), action.UnitBytes)
}

func (*byteSize) Type() string { return "size" }
