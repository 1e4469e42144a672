package evaluator

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Cut is one step of input. Its fields take effect in this order: Config, Commands, Batches, DeclareLost.
type Cut struct {
	// Number is at least 1 and exceeds that of the preceding cut.
	Number uint64
	// Time expires exceptions and digests. It may jump in either direction.
	Time time.Time
	// Batches holds canonical actions and heartbeats in log order. The evaluator never modifies them, and may
	// read them during a bounded number of later cuts, so the caller must not reuse their memory.
	Batches [][]action.Action
	// SnapshotBarrier lets the snapshots that were complete at a cut number <= SnapshotBarrier skip versions.
	// The evaluator keeps the highest value that it has seen.
	SnapshotBarrier uint64
	// DeclareLost lists the gaps that have timed out.
	DeclareLost []Gap
	// Config replaces the configuration unless it is nil.
	Config *config.Evaluation
	// Commands holds results of Command.Encode.
	Commands [][]byte
}

// Gap identifies one run of a cluster's gap timer. Declaring it lost has no effect unless ChainEnd and TimeoutCount
// are still those of the cluster's ChainState.
type Gap struct {
	Cluster      string
	ChainEnd     int64
	TimeoutCount int64
}
