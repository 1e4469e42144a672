package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDueQueuesHoldEachRunnerOnceAtItsLastTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queues, runners := []*dueQueue{{}, {}}, []*runner{{name: "a"}, {name: "b"}, {name: "c"}}
		expected := map[*dueQueue]map[*runner]time.Duration{queues[0]: {}, queues[1]: {}}
		for range rapid.IntRange(1, 40).Draw(t, "operationCount") {
			q := queues[rapid.IntRange(0, 1).Draw(t, "queue")]
			if index := rapid.IntRange(0, len(runners)).Draw(t, "runner"); index < len(runners) {
				r, at := runners[index], time.Duration(rapid.IntRange(0, 4).Draw(t, "time"))
				delete(expected[queues[0]], r)
				delete(expected[queues[1]], r)
				expected[q][r] = at
				q.push(r, at)
			} else if first := q.peek(); first != nil {
				require.Contains(t, expected[q], first)
				for _, at := range expected[q] {
					require.LessOrEqual(t, expected[q][first], at)
				}
				delete(expected[q], first)
				q.pop()
			}
		}
		for _, q := range queues {
			require.Len(t, q.takeAll(), len(expected[q]))
			require.Equal(t, notDue, q.getFirstTime())
		}
	})
}
