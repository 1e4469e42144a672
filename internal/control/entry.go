package control

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

// Entry is one entry of the control log. The leader proposes cuts and results; any node can propose a command.
type Entry struct {
	Time        time.Time
	Cut         *Cut
	ResultParts []ResultPart
	Command     *Command
}

// Cut says how far each tenant log counts. Log order is (cut, shard, index).
type Cut struct {
	// Number counts from 1 without gaps.
	Number uint64 `json:"number"`
	// Indexes holds the last included index of each tenant log; Indexes[0] belongs to shard 1.
	Indexes []uint64 `json:"indexes"`
	// SnapshotBarrier is a cut number such that Indexes covers a commit index of every shard that was read after
	// that cut had committed.
	SnapshotBarrier uint64          `json:"snapshot_barrier"`
	LostGaps        []evaluator.Gap `json:"-"`
}

// Result is the encoded evaluator.Result of one cut.
type Result struct {
	CutNumber uint64 `json:"cut_number"`
	Digest    uint64 `json:"digest"`
	Data      []byte `json:"data"`
}

// NewResult returns the result with its digest.
func NewResult(cutNumber uint64, data []byte) Result {
	return Result{CutNumber: cutNumber, Digest: xxh3.Hash(data), Data: data}
}

// ResultPart is a Result whose Data holds only the bytes from Offset on, of TotalBytes in all.
type ResultPart struct {
	Result
	Offset     int
	TotalBytes int
}

// Command is a change that a person or a component outside evaluation asked for.
type Command struct {
	Kind CommandKind
	// ID is equal in repeated proposals of one command.
	ID uint64
	// Name is the extension of a CommandExtension.
	Name    string
	Payload []byte
}

// CommandKind selects the meaning of Command.Payload. The values are stored on disk.
type CommandKind uint8

// The command kinds.
const (
	CommandForm      CommandKind = iota + 1 // ingest.Routing in JSON; only the first counts
	CommandActivate                         // a feature version in JSON
	CommandConfigure                        // config.Config in JSON
	CommandExtension                        // opaque, for the extension Name
	CommandEvaluator                        // opaque, for the evaluator at the next cut
)

// MaxCommandBytes bounds Command.Payload.
const MaxCommandBytes = 2 << 20
