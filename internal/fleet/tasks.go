package fleet

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"
)

const (
	// ReconcileInterval is the time between two calls of Mover.Reconcile.
	ReconcileInterval = 250 * time.Millisecond
	// TermInterval is the time between two calls of Mover.ExchangeTerms, and of Mover.NotifyPredecessors.
	TermInterval = 500 * time.Millisecond
	// ResumeInterval is the time between two calls of Mover.ResumeMoves. It outlasts the restart of a target's nodes.
	ResumeInterval = 5 * time.Second
	// taskLogInterval is the least time between two logged failures of one task.
	taskLogInterval = 10 * time.Second
)

// Task is periodic work of a node. Calls of Run must not overlap.
type Task struct {
	Interval time.Duration
	Run      func(context.Context) error
	// FailureMessage is logged with an error of Run, unless it is empty.
	FailureMessage string
}

// ListTasks returns all periodic work of the mover, for Run or for a simulation.
func (m *Mover) ListTasks() []Task {
	runOnLeader := func(run func(context.Context) error) func(context.Context) error {
		return func(ctx context.Context) error {
			if !m.node.IsControlLeader() || m.node.IsTrial() {
				return nil
			}
			return run(ctx)
		}
	}
	runOnEveryNode := func(run func(context.Context)) func(context.Context) error {
		return func(ctx context.Context) error {
			run(ctx)
			return nil
		}
	}
	tasks := []Task{{ReconcileInterval, runOnLeader(m.SyncGrant), "cannot commit the grant of this instance"}}
	if m.ownership.cell == "" {
		return tasks
	}
	return append(tasks,
		Task{ReconcileInterval, runOnLeader(m.Reconcile), "cannot synchronize with the directory"},
		Task{ResumeInterval, runOnLeader(m.ResumeMoves), "cannot finish an interrupted move"},
		Task{ReconcileInterval, runOnLeader(m.RecoverAlerts), "cannot recover the alerts of moved clusters"},
		Task{TermInterval, runOnLeader(m.ExchangeTerms), "cannot record the terms of other cells"},
		Task{reachabilityInterval, runOnLeader(m.WatchCells), "cannot record which cells are unreachable"},
		Task{balanceInterval, runOnLeader(m.Balance), "cannot move a cluster off an overloaded cell"},
		Task{silenceCopyInterval, runOnLeader(m.expireSilenceCopies), "cannot learn whether the originals of copied silences have ended"},
		Task{Interval: TermInterval, Run: runOnLeader(m.NotifyPredecessors)},
		Task{Interval: ReconcileInterval, Run: m.runFirstSync},
		Task{Interval: followerSyncInterval, Run: runOnLeader(m.askOtherCells)},
		Task{Interval: rateWindow, Run: runOnEveryNode(m.sampleInputRates)},
		Task{Interval: followerSyncInterval, Run: runOnEveryNode(m.syncAsFollower)},
		Task{Interval: configComparisonInterval, Run: runOnEveryNode(m.watchConfigs)},
	)
}

// RequireFirstSync makes a node of a fleet refuse actions until it has asked the fleet once. It must precede the first request.
func (m *Mover) RequireFirstSync() { m.ownership.awaitsFirstSync.Store(m.ownership.cell != "") }

// Run repeats each of ListTasks until ctx ends.
func (m *Mover) Run(ctx context.Context, logger *slog.Logger) { RunTasks(ctx, logger, m.ListTasks()) }

// RunTasks repeats each of tasks until ctx ends.
func RunTasks(ctx context.Context, logger *slog.Logger, tasks []Task) {
	var loops sync.WaitGroup
	for _, task := range tasks {
		var loggedAt time.Time
		loops.Go(func() {
			wait.NonSlidingUntilWithContext(ctx, func(ctx context.Context) {
				if err := task.Run(ctx); err != nil && task.FailureMessage != "" && ctx.Err() == nil && time.Since(loggedAt) >= taskLogInterval {
					loggedAt = time.Now()
					logger.Warn(task.FailureMessage, "error", err)
				}
			}, task.Interval)
		})
	}
	loops.Wait()
}
