// Package archiver copies the logs and checkpoints of a cell to its archive.
//
// The leader uploads periodically, and any node for Flush or for a leader that lacks the logs. They upload only committed entries, so one can at worst repeat what
// another uploads. Only a move waits for the archive. The tasks block, and a simulation runs them in virtual time.
package archiver

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

const (
	// uploadInterval keeps a healthy archive within 5 s, with 43,200 segments a day.
	uploadInterval = 2 * time.Second
	// lineageInterval is how often the leader looks for the timeline of a later instance.
	lineageInterval = 2 * time.Second
	expiryInterval  = time.Hour
)

// Environment is what an Archiver waits for.
type Environment struct {
	// OpenStore takes a valid archive.url.
	OpenStore func(ctx context.Context, url string) (archive.Store, error)
	// WaitForCallback blocks until start has called done. The default is node.WaitForCallback.
	WaitForCallback func(ctx context.Context, start func(done func(error))) error
	// Sleep returns after duration, or with the error of ctx. The default uses the time of the host.
	Sleep func(ctx context.Context, duration time.Duration) error
	// SegmentBytes and CheckpointLogBytes replace defaultSegmentBytes and defaultCheckpointLogBytes, unless they are 0.
	SegmentBytes, CheckpointLogBytes int64
}

// Options configures an Archiver. Node must run Cursor, Ownership and Incidents.
type Options struct {
	Environment
	Clock     platform.Clock
	Node      *node.Node
	Cursor    *CursorMachine
	Ownership *fleet.Ownership
	Incidents *incident.Tracker
	// ObserveToken is fleet.Mover.ObserveToken.
	ObserveToken func(ctx context.Context, token string) error
}

// Archiver is safe for concurrent use.
type Archiver struct {
	Options
	// lastFailure is that of the last upload of the logs on this node, or nil.
	lastFailure atomic.Pointer[error]
	// isUploading is set while this node uploads the logs.
	isUploading atomic.Bool
	// followerWait belongs to the holder of isUploading.
	followerWait followerWait

	timelineStart timelineStart

	storeMutex sync.Mutex
	storeURL   string
	store      archive.Store

	// Each of these belongs to one task.
	healthyAt, expiredAt time.Duration
	hasExpired           bool
}

// New returns an Archiver, whose owner runs ListTasks.
func New(options Options) *Archiver {
	if options.WaitForCallback == nil {
		options.WaitForCallback = node.WaitForCallback
	}
	if options.Sleep == nil {
		options.Sleep = func(ctx context.Context, duration time.Duration) error {
			return node.WaitForCallback(ctx, func(done func(error)) { time.AfterFunc(duration, func() { done(nil) }) })
		}
	}
	return &Archiver{Options: options, healthyAt: options.Clock.Elapsed()}
}

// ListTasks returns all periodic work.
func (a *Archiver) ListTasks() []fleet.Task {
	return []fleet.Task{
		{Interval: uploadInterval, Run: a.runUpload, FailureMessage: "cannot archive the logs"},
		{Interval: uploadInterval, Run: a.runOnLeader(a.uploadDueCheckpoint), FailureMessage: "cannot archive a checkpoint"},
		{Interval: lineageInterval, Run: a.runOnLeader(a.detectSuccessor)},
		{Interval: uploadInterval, Run: a.runOnLeader(a.deleteExpired), FailureMessage: "cannot delete the expired days of the archive"},
		{Interval: time.Second, Run: a.reportLag},
	}
}

// destination is where this instance archives.
type destination struct {
	url      string
	timeline archive.Timeline
	// store is set only in a task.
	store archive.Store
}

func (d destination) getDigest() string {
	digest := sha256.Sum256([]byte(d.url + "\n" + d.timeline.String()))
	return hex.EncodeToString(digest[:8])
}

// findDestination fails if the archive is off, and in a trial, a replaced instance, or one that has no grant yet.
func (a *Archiver) findDestination() (_ destination, isFound bool) {
	url := a.Node.Config().Archive.URL
	if url == "" {
		return destination{}, false
	}
	grant, hasGrant := membership.ParseToken(a.Ownership.GetGrantToken())
	return destination{url: url, timeline: archive.Timeline{Grant: grant, InstanceID: a.Node.GetCellID()}}, hasGrant && !a.Ownership.IsSilenced()
}

func (a *Archiver) runOnLeader(run func(context.Context, destination) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if !a.Node.IsControlLeader() {
			return nil
		}
		return a.runWithStore(ctx, run)
	}
}

// runWithStore does nothing if this instance does not archive.
func (a *Archiver) runWithStore(ctx context.Context, run func(context.Context, destination) error) (err error) {
	target, isFound := a.findDestination()
	if !isFound {
		return nil
	}
	if target.store, err = a.openStore(ctx, target.url); err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	return run(ctx, target)
}

func (a *Archiver) openStore(ctx context.Context, url string) (archive.Store, error) {
	a.storeMutex.Lock()
	defer a.storeMutex.Unlock()
	if a.storeURL == url {
		return a.store, nil
	}
	opened, err := a.OpenStore(ctx, url)
	if err != nil {
		return nil, err
	}
	if a.store != nil {
		_ = a.store.Close() // A task that still uses it fails, and is repeated.
	}
	a.store, a.storeURL = opened, url
	return opened, nil
}

// waitForValue is Environment.WaitForCallback for a callback with a value. That can still arrive after an error.
func waitForValue[T any](ctx context.Context, a *Archiver, start func(done func(T, error))) (result T, err error) {
	received := new(T)
	err = a.WaitForCallback(ctx, func(done func(error)) {
		start(func(value T, err error) {
			*received = value
			done(err)
		})
	})
	if err == nil {
		result = *received
	}
	return result, err
}

func (a *Archiver) propose(ctx context.Context, machineName string, payload []byte) error {
	return a.WaitForCallback(ctx, func(done func(error)) { a.Node.ProposeAsync(machineName, payload, done) })
}

// detectSuccessor stops this instance if a later one has a timeline, whose name has its signed term.
func (a *Archiver) detectSuccessor(ctx context.Context, target destination) error {
	lineage, err := target.timeline.ListLineage(ctx, target.store)
	for index := 0; err == nil && index < len(lineage); index++ {
		if grant := lineage[index].Grant; grant.Term > target.timeline.Grant.Term {
			err = a.ObserveToken(ctx, grant.String())
		}
	}
	return err
}

// deleteExpired counts the retention from the newest checkpoint, so that it never deletes what a restore needs.
func (a *Archiver) deleteExpired(ctx context.Context, target destination) error {
	current := a.Cursor.current.Load()
	if current.Destination != target.getDigest() || a.hasExpired && a.Clock.Elapsed()-a.expiredAt < expiryInterval {
		return nil
	}
	if err := a.detectSuccessor(ctx, target); err != nil || a.Ownership.IsSilenced() {
		return err
	}
	a.hasExpired, a.expiredAt = true, a.Clock.Elapsed()
	return target.timeline.DeleteExpired(ctx, target.store, current.Checkpoint.Time, a.Node.Config().Archive.GetRetention(), a.listRemovedCells()...)
}
