package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// unansweredLog completes no read.
type unansweredLog struct {
	Log
	commitIndex uint64
}

func (l unansweredLog) GetCommitIndex(int) uint64                                   { return l.commitIndex }
func (unansweredLog) Read(int, uint64, uint64, int64, func([]replica.Entry, error)) {}

func TestReplayDetachesOnlyAClusterThatHoldsUpTheOthers(t *testing.T) {
	for name, testCase := range map[string]struct {
		unreadMiB   uint64
		runnerCount int64
		// expectedTickCount is the number of ticks until a runner is detached.
		expectedTickCount int
	}{
		"live, a large queue":       {1, 8, 0},
		"live, small queues":        {1, 32, 2},
		"replay, a large queue":     {100, 8, replayStallTicks + 1},
		"replay, half of the bytes": {100, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := &Pipeline{options: Options{Log: unansweredLog{commitIndex: testCase.unreadMiB}, MaxQueuedBytes: defaultMaxQueuedBytes}}
			d := &dispatcher{pipeline: p, recentBytes: 1 << 20, recentCount: 1}
			for range testCase.runnerCount {
				r := &runner{pipeline: p, dispatcher: d}
				r.enqueue(clusterInput{index: 1, queuedBytes: defaultMaxQueuedBytes / testCase.runnerCount})
				d.runners = append(d.runners, r)
			}
			d.readLog()
			for range testCase.expectedTickCount {
				require.True(t, d.isFull())
				d.runTick()
			}
			require.False(t, d.isFull())
		})
	}
}
