package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConflictingResendBehindGapDecodesEachBlockFewTimes(t *testing.T) {
	const actionCount = 5000
	chain := newTestChain(t)
	resent := newActions(1, actionCount)
	for index := range resent {
		resent[index].PrevVersion = 0
	}
	chain.requireOutcome(outcome{stop: StopGap}, append(newActions(1, actionCount), resent...)...)
	chain.restoreFromJSON()
	allocationCount := testing.AllocsPerRun(1, func() { chain.requireOutcome(outcome{stop: StopGap}, resent[0]) })
	require.Less(t, allocationCount, float64(10*actionCount))
}
