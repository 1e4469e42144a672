package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

func TestThroughputOfABacklogFollowsItsRemovalsAndEndsWithThem(t *testing.T) {
	const interval = ingest.RefillDuration / 10
	var b backlog
	var now time.Duration
	for index := range uint64(100) {
		now += interval
		b.add(backlogSpan{firstIndex: index, lastIndex: index, weight: 1000})
		b.removeThrough(index, now)
	}
	require.InEpsilon(t, 10_000, b.removed.measure(now), 0.01)
	require.Zero(t, b.removed.measure(now+ingest.RefillDuration))
}
