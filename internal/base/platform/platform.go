// Package platform defines everything nondeterministic that a node uses: clock, scheduler, disk, network and
// randomness.
//
// A node is a single-threaded state machine on a Loop. It starts no goroutine that outlives a call, reads no
// global clock and never blocks on the loop: disk I/O and heavy computation run on a Worker. In production a
// worker is a goroutine. In simulation every callback and task of a whole cell runs on one goroutine, in an
// order that a seed determines, so a task must never wait for the loop or for another worker.
package platform

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Platform is the environment of one node process.
type Platform struct {
	Clock   Clock
	Loop    Loop
	Network Network
	// Disk holds the data directory.
	Disk vfs.FS
	// Volatile holds files that survive a process restart but not a reboot.
	Volatile vfs.FS
	// VolatilePath is the name of this node's file on Volatile.
	VolatilePath string
	// BootID changes at every reboot.
	BootID string
	// Random may be used on the loop only.
	Random *rand.Rand
}

// Clock is safe for concurrent use.
type Clock interface {
	// Now returns the wall time, which can jump.
	Now() time.Time
	// Elapsed returns a monotonic time that counts pauses of the process.
	Elapsed() time.Duration
}

// Loop runs callbacks one at a time.
type Loop interface {
	// Post schedules callback. It is safe for concurrent use, never blocks and keeps each caller's order.
	Post(callback func())
	// Dispatch is Post, but may run callback and others on the calling goroutine before it returns, which saves the
	// wake-up of a thread. The caller must hold no lock that a callback needs.
	Dispatch(callback func())
	// PostAfter schedules callback to run after delay.
	PostAfter(delay time.Duration, callback func())
	// NewWorker returns a worker that runs up to concurrency tasks at once. With a concurrency of 1, tasks and
	// their completions run in submission order.
	NewWorker(name string, concurrency int) Worker
}

// Worker runs tasks off the loop.
type Worker interface {
	// Submit schedules task, and after it completion (which may be nil) on the loop. It is safe for concurrent
	// use and never blocks: the caller bounds its outstanding tasks.
	Submit(task, completion func())
	// Expedite is for a task whose completion is urgent. A worker can otherwise hold that back for a millisecond, until a
	// burst of tasks has ended.
	Expedite()
}

// Lane is an independent stream to a peer, so that bulk data does not delay heartbeats.
type Lane uint8

// The lanes.
const (
	LaneConsensus  Lane = iota // votes, heartbeats, acknowledgements and recovery
	LaneControl                // entries and forwarded proposals of the control log
	LaneEntries                // entries and forwarded proposals of the other logs
	LaneNode                   // small messages between the layers above replication
	LaneCheckpoint             // checkpoint transfer
	LaneCount
)

// MaxMessageBytes limits one message.
const MaxMessageBytes = 64 << 20

// Network carries messages between the nodes of a cell. It can lose, delay, reorder and duplicate them, but
// never delivers a corrupt one.
type Network interface {
	// Send never blocks and is safe for concurrent use. The caller must not modify message afterwards, except on
	// LaneCheckpoint, where Send copies it.
	Send(peer string, lane Lane, message []byte)
	// Handle registers the handler of lane, which runs on the loop and may keep, but not modify, message.
	Handle(lane Lane, handler func(peer string, message []byte))
	// SetPeers replaces the address of each peer, keyed by name.
	SetPeers(addresses map[string]string)
	// SetCellID makes the network refuse peers of any other cell. A node that has no cell yet has the ID 0.
	SetCellID(cellID uint64)
}
