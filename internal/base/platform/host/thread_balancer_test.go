package host

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// fakeThreadList has threads that stay where they were moved. The ID of each is its index.
type fakeThreadList struct {
	cores     []int
	threads   []runnableThread
	moveCount int
	// idleCores and ownCores are the rates of coreUsage.
	idleCores, ownCores float64
}

func newFakeThreadList(cores []int, threadCores ...int) *fakeThreadList {
	l := &fakeThreadList{cores: cores}
	for id, core := range threadCores {
		l.threads = append(l.threads, runnableThread{id, core})
	}
	return l
}

func (l *fakeThreadList) countThreads() int                     { return len(l.threads) }
func (l *fakeThreadList) listCores() []int                      { return l.cores }
func (l *fakeThreadList) listRunnableThreads() []runnableThread { return slices.Clone(l.threads) }
func (*fakeThreadList) close()                                  {}

func (l *fakeThreadList) readUsage() coreUsage {
	seconds := float64(time.Now().UnixMilli()) / 1000
	return coreUsage{readAt: time.Now(), idleSeconds: l.idleCores * seconds, ownSeconds: l.ownCores * seconds}
}

func (l *fakeThreadList) moveThread(id, core int) {
	l.threads[id].core = core
	l.moveCount++
}

func (l *fakeThreadList) countUsedCores() int {
	used := map[int]bool{}
	for _, thread := range l.threads {
		used[thread.core] = true
	}
	return len(used)
}

func TestEachMoveUsesAFurtherCoreUntilThreadsOrCoresRunOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cores := rapid.SliceOfNDistinct(rapid.IntRange(0, 40), 1, 16, rapid.ID).Draw(t, "cores")
		l := newFakeThreadList(cores, rapid.SliceOfN(rapid.SampledFrom(cores), 0, 24).Draw(t, "threadCores")...)
		initialCount := l.countUsedCores()
		for _, moved := range planMoves(l.threads, cores, rapid.IntRange(0, 100).Draw(t, "firstIndex")) {
			require.True(t, slices.Contains(cores, moved.core))
			l.moveThread(moved.id, moved.core)
		}
		require.Equal(t, min(len(cores), len(l.threads)), l.countUsedCores())
		require.Equal(t, initialCount+l.moveCount, l.countUsedCores())
	})
}

func TestBalancerMovesThreadsOnlyDuringContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		balancer := ThreadBalancer{listSerialThreads: func(bool) []int { return []int{0, 2} }}
		cores := []int{8, 9, 10, 11}
		quiet := newFakeThreadList(cores, 8, 8, 9)
		balancer.runPeriod(quiet)
		require.Zero(t, quiet.moveCount)
		require.False(t, balancer.IsContended())

		time.Sleep(balancingPeriod)
		startTime := time.Now()
		stacked := newFakeThreadList(cores, 8, 8, 8, 8, 8)
		balancer.runPeriod(stacked)
		require.Equal(t, len(cores), stacked.countUsedCores())
		require.Equal(t, []int{8, 8}, []int{stacked.threads[0].core, stacked.threads[2].core}, "the serial threads stay")
		balancer.runPeriod(quiet)
		require.Equal(t, 1, quiet.moveCount)
		for balancer.IsContended() {
			balancer.runPeriod(quiet)
		}
		require.Equal(t, contentionDuration, time.Since(startTime))
	})
}

func TestQueuedThreadsAreNoContentionUnlessOtherProcessesFillTheCores(t *testing.T) {
	for _, c := range []struct {
		idleCores, ownCores float64
		isContended         bool
	}{{3, 1, false}, {0.2, 3.6, false}, {2, 0.5, false}, {0.2, 1.5, true}} {
		synctest.Test(t, func(t *testing.T) {
			balancer := ThreadBalancer{listSerialThreads: func(bool) []int { return nil }}
			threads := newFakeThreadList([]int{0, 1, 2, 3}, 0, 0, 0, 0)
			threads.idleCores, threads.ownCores = c.idleCores, c.ownCores
			balancer.runPeriod(threads)
			require.False(t, balancer.IsContended(), "one reading has no rate")
			time.Sleep(balancingPeriod)
			balancer.runPeriod(threads)
			require.Equal(t, c.isContended, balancer.IsContended(), "%+v", c)
			require.Equal(t, c.isContended, threads.moveCount > 0)
		})
	}
}
