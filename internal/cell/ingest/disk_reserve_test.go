package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

func TestRemovalsBehindGapAreRefusedBeforeTheyUseTheDiskReserve(t *testing.T) {
	const waitingCount = 150_000
	f, actions := newFixture(t), buildActions("eu-1", waitingCount+2, &action.Unbind{Pod: "p"})
	f.limits.IsDiskNearReserve = true
	f.chain = cluster.ChainState{Highest: waitingCount + 1, Gap: true}
	evaluator := cluster.New("eu-1", nil, clustertest.NewCell(cluster.Options{}).Options)
	_, err := clustertest.Evaluate(evaluator, 1, clustertest.NewInput(time.Unix(1, 0), actions[1:waitingCount+1]...))
	require.NoError(t, err)
	f.clusterLoad.Waiting = evaluator.MeasureWaiting()
	f.clusterLoad.SetQueuedBytes(f.clusterLoad.Waiting.QueuedBytes)

	require.ErrorIs(t, f.ingester.checkRequest(NewRequest(actions[waitingCount+1:])), ErrOverloaded)
	require.NoError(t, f.ingester.checkRequest(NewRequest(actions[:1])), "the request fills the gap")
	_, err = clustertest.Evaluate(evaluator, 2, clustertest.NewInput(time.Unix(2, 0), actions[0]))
	require.NoError(t, err)
	require.Zero(t, evaluator.MeasureWaiting())
}
