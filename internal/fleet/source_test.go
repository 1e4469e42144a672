package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// stormTarget copies backlog, during which ratio times as much is added. Both are in the time that a copy takes.
type stormTarget struct {
	Cells
	now        time.Time
	backlog    time.Duration
	ratio      float64
	roundCount int
}

func (s *stormTarget) CopyHistory(context.Context, string, HistoryRequest) error {
	s.now, s.backlog = s.now.Add(s.backlog), time.Duration(float64(s.backlog)*s.ratio)
	s.roundCount++
	return nil
}

type identifiedNode struct{ Node }

func (identifiedNode) GetCellID() uint64 { return 1 }

func TestHistoryIsCopiedUntilLittleIsLeftForThePause(t *testing.T) {
	sendHistory := func(backlog time.Duration, ratio float64) *stormTarget {
		target := &stormTarget{backlog: backlog, ratio: ratio}
		mover := &Mover{node: identifiedNode{}, cells: target, options: MoverOptions{GetTime: func() time.Time { return target.now }}}
		require.NoError(t, mover.sendHistory(t.Context(), "eu-1", api.Move{}))
		return target
	}
	require.Less(t, sendHistory(time.Minute, 0.4).backlog, 500*time.Millisecond)
	require.Equal(t, 1, sendHistory(100*time.Millisecond, 0.4).roundCount)
	require.Equal(t, 4, sendHistory(time.Minute, 1.1).roundCount)
}
