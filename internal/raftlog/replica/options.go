package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// ControlGroup is the group that decides the membership. The groups from 1 up are action logs.
const ControlGroup = 0

// MaxEntryBytes limits the data of one entry.
const MaxEntryBytes = 48 << 20

// DefaultElectionTimeout is the default of Options.ElectionTimeout.
const DefaultElectionTimeout = 90 * time.Millisecond

const minElectionTimeout = 30 * time.Millisecond

// The errors of requests.
var (
	ErrTimeout            = errors.New("no leader with a quorum answered before the request timeout")
	ErrOverloaded         = errors.New("too many bytes are waiting for replication")
	ErrNotLeader          = errors.New("this node is not the group's leader, or is transferring leadership")
	ErrEntrySize          = fmt.Errorf("an entry must have 1 to %d bytes", MaxEntryBytes)
	ErrCompacted          = wal.ErrCompacted
	ErrInvalidMembership  = errors.New("invalid membership change")
	ErrMembershipConflict = errors.New("the membership has changed")
)

// Options configures a Set. Zero durations and sizes select the defaults.
type Options struct {
	// Name identifies this node in its cell.
	Name string
	// Directory holds the log on Platform.Disk, and nothing else. Open creates it.
	Directory string
	// Peers maps names to the addresses at which this node reaches them, and overrides Member.Address. With Name,
	// its keys are the members of a new cell. It is empty for a cell of one.
	Peers map[string]string
	// GroupCount includes the control group. It is fixed when the cell forms.
	GroupCount int
	// Checkpoint is the position of the caller's newest durable checkpoint, or the zero value.
	Checkpoint Positions
	// IsRestored says that Checkpoint is a backup, and that this node has been in no cell since it was restored.
	IsRestored bool
	// IsTrial accompanies IsRestored. It becomes a part of the identity of the cell that the restored nodes form.
	IsTrial bool

	// ElectionTimeout is the least time without a leader's heartbeat before an election. The last candidate starts
	// after twice that time. It grows up to five times while leaders keep stalling.
	ElectionTimeout time.Duration
	// SlowDiskTimeout is how long a log write may take before the node transfers its leaderships. Default 250 ms.
	SlowDiskTimeout time.Duration
	// RequestTimeout limits Propose, ReadIndex and membership requests. The default is 3 s, or 10 election timeouts
	// if that is longer.
	RequestTimeout time.Duration
	// SegmentBytes is the size at which a log file is closed. Default 32 MiB.
	SegmentBytes int64
	// CacheBytes limits the committed entries that stay in memory. Default 64 MiB.
	CacheBytes int64
	// RetainedBytes is how much log Truncate keeps below the checkpoint, for peers that lag. Default 128 MiB.
	RetainedBytes int64
	// MaxPendingBytes limits unfinished proposals, and separately unsynced log writes. Default 256 MiB.
	MaxPendingBytes int64
	// CatchUpBytesPerSecond limits the entries that are read from disk for peers that lag. Default 200 MiB.
	CatchUpBytesPerSecond int64
	// Logger defaults to a logger that discards.
	Logger *slog.Logger

	// IsInputHeld, unless it is nil, holds back the proposals to the action logs that this node leads while it is true.
	IsInputHeld func() bool
	// NewEntryFilter, unless it is nil, is called once in each term in which this node appends to an action log. The result
	// gets the data of each proposal, in log order, and returns what to append instead. That may be empty.
	NewEntryFilter func() func(data []byte) []byte

	// OnClockLoss, unless it is nil, reports that Platform.Clock has missed a pause of at least duration, which a peer has
	// measured. It must add duration to Clock.Elapsed before it returns.
	OnClockLoss func(duration time.Duration)

	// OnCommit reports that GetCommitIndex(group) has risen to index. Required.
	OnCommit func(group int, index uint64)
	// OnLeaderChange reports that GetLeadership(group) has changed. Required.
	OnLeaderChange func(group int, leadership Leadership)
	// OnCheckpointNeeded asks for the newest checkpoint of peer. It repeats, at most once per election timeout,
	// while a leader lacks the entries that this node needs or calls of Read fail with ErrCompacted. Required.
	OnCheckpointNeeded func(peer string)
	// OnFailure reports that this node's options or checkpoint contradict its cell. The Set has stopped. Required.
	OnFailure func(err error)
}

func (o *Options) applyDefaults() {
	o.ElectionTimeout = cmp.Or(o.ElectionTimeout, DefaultElectionTimeout)
	o.SlowDiskTimeout = cmp.Or(o.SlowDiskTimeout, 250*time.Millisecond)
	o.RequestTimeout = cmp.Or(o.RequestTimeout, max(3*time.Second, 10*o.ElectionTimeout))
	o.SegmentBytes = cmp.Or(o.SegmentBytes, 32<<20)
	o.CacheBytes = cmp.Or(o.CacheBytes, 64<<20)
	o.RetainedBytes = cmp.Or(o.RetainedBytes, 128<<20)
	o.MaxPendingBytes = cmp.Or(o.MaxPendingBytes, 256<<20)
	o.CatchUpBytesPerSecond = cmp.Or(o.CatchUpBytesPerSecond, 200<<20)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}
