package host

import (
	"context"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"
)

// Linux wakes a thread on an idle core or on its previous one, and a busy core takes waiting threads from others only about
// once a second. So while other processes keep some cores busy, a node's threads queue on the remaining ones, and the node
// gets none of its share of the former. The balancer moves such threads. It changes no priority (journal/busy-host.md).
const (
	// A period lists the threads once, and samples them either once or, during contention, every balancingInterval.
	balancingPeriod   = 100 * time.Millisecond
	balancingInterval = 5 * time.Millisecond
	// intervalPerThread keeps the samples of many threads below about 5% of a core.
	intervalPerThread = 100 * time.Microsecond
	// Contention lasts for contentionDuration after a sample in which minContendedMoves threads could move. Threads also queue
	// briefly on a quiet host, so other processes must have used contendedCoreShare of the cores, and less must have been idle.
	minContendedMoves  = 2
	contendedCoreShare = 0.25
	contentionDuration = 500 * time.Millisecond
)

// runnableThread is running on core, or waits for it.
type runnableThread struct{ id, core int }

// coreUsage has the cumulative times for which the cores of the process were idle, and for which they ran it.
type coreUsage struct {
	readAt                  time.Time
	idleSeconds, ownSeconds float64
}

// hasCompetitionSince reports whether other processes have left little of coreCount cores idle. It is false if a reading is missing.
func (u coreUsage) hasCompetitionSince(previous coreUsage, coreCount int) bool {
	if u.readAt.IsZero() || previous.readAt.IsZero() {
		return false
	}
	totalSeconds := u.readAt.Sub(previous.readAt).Seconds() * float64(coreCount)
	idleShare, ownShare := (u.idleSeconds-previous.idleSeconds)/totalSeconds, (u.ownSeconds-previous.ownSeconds)/totalSeconds
	return idleShare < contendedCoreShare && 1-idleShare-ownShare >= contendedCoreShare
}

// threadList has the threads of the process as of its creation.
type threadList interface {
	countThreads() int
	// listCores returns the cores that the process may use.
	listCores() []int
	// readUsage returns the zero value if it fails.
	readUsage() coreUsage
	// listRunnableThreads omits the caller's thread.
	listRunnableThreads() []runnableThread
	// moveThread migrates a thread to core, from which the kernel is free to move it again.
	moveThread(id, core int)
	close()
}

// ThreadBalancer spreads the runnable threads of the process over its cores.
type ThreadBalancer struct {
	listSerialThreads func(isTracked bool) []int
	isContended       atomic.Bool
	contendedUntil    time.Time
	// usage is that at the start of the last period.
	usage coreUsage
	// sampleCount rotates the order of the target cores.
	sampleCount int
}

// StartThreadBalancer returns a balancer that runs until ctx ends. It does nothing without Linux's /proc.
func (h *Host) StartThreadBalancer(ctx context.Context) *ThreadBalancer {
	b := &ThreadBalancer{listSerialThreads: h.loop.listSerialThreads}
	go func() {
		running := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
		for ctx.Err() == nil {
			// A goroutine counts as running while its thread waits for a core. One of them is the caller.
			if metrics.Read(running); b.IsContended() || running[0].Value.Uint64() > minContendedMoves+1 {
				b.runPeriod(openThreadList())
			}
			if !b.IsContended() {
				time.Sleep(balancingPeriod)
			}
		}
	}()
	return b
}

// IsContended reports whether threads have recently queued for one core while other processes had further ones. It is safe
// for concurrent use.
func (b *ThreadBalancer) IsContended() bool { return b.isContended.Load() }

// runPeriod returns after balancingPeriod, or once there is no contention. It closes threads.
func (b *ThreadBalancer) runPeriod(threads threadList) {
	defer threads.close()
	cores, previousUsage := threads.listCores(), b.usage
	b.usage = threads.readUsage()
	hasCompetition := b.usage.hasCompetitionSince(previousUsage, len(cores))
	for endTime := time.Now().Add(balancingPeriod); time.Now().Before(endTime); {
		b.sampleCount++
		runnable := threads.listRunnableThreads()
		// A serial stage cannot make up for a core that it has to share, so its thread is the last to move.
		serialIDs := b.listSerialThreads(b.IsContended())
		slices.SortStableFunc(runnable, func(a, b runnableThread) int {
			return slices.Index(serialIDs, a.id) - slices.Index(serialIDs, b.id)
		})
		moves, now := planMoves(runnable, cores, b.sampleCount), time.Now()
		if hasCompetition && len(moves) >= minContendedMoves {
			b.contendedUntil = now.Add(contentionDuration)
		}
		if b.isContended.Store(now.Before(b.contendedUntil)); !b.IsContended() {
			b.listSerialThreads(false)
			return
		}
		for _, moved := range moves {
			threads.moveThread(moved.id, moved.core)
		}
		time.Sleep(max(balancingInterval, time.Duration(threads.countThreads())*intervalPerThread))
	}
}

// planMoves returns threads with new cores. Each of cores that has no thread, from firstIndex on, takes the first from the core
// that has the most, as long as that has several.
func planMoves(threads []runnableThread, cores []int, firstIndex int) (moves []runnableThread) {
	idsByCore := make([][]int, len(cores))
	for _, thread := range threads {
		if index := slices.Index(cores, thread.core); index >= 0 {
			idsByCore[index] = append(idsByCore[index], thread.id)
		}
	}
	for offset := range cores {
		target, source := (firstIndex+offset)%len(cores), 0
		if len(idsByCore[target]) > 0 {
			continue
		}
		for index := range idsByCore {
			if len(idsByCore[index]) > len(idsByCore[source]) {
				source = index
			}
		}
		if len(idsByCore[source]) < 2 {
			break
		}
		moves = append(moves, runnableThread{idsByCore[source][0], cores[target]})
		idsByCore[source] = idsByCore[source][1:]
	}
	return moves
}
