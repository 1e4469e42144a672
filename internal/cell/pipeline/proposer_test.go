package pipeline

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResultIntervalGrowsWithTheNumberOfClusters(t *testing.T) {
	for clusterCount, expected := range map[int]time.Duration{1: minResultInterval, 60: minResultInterval, 400: 100 * time.Millisecond, 4096: maxResultInterval} {
		q := proposer{pipeline: &Pipeline{runners: map[string]*runner{}}}
		for index := range clusterCount {
			q.pipeline.runners[strconv.Itoa(index)] = nil
		}
		require.Equal(t, expected, q.getResultInterval())
	}
}

func TestOnlySmallProposalsMayExceedTheirUsualNumber(t *testing.T) {
	hasCapacity := func(openCount, byteCount int) bool {
		q := proposer{open: slices.Repeat([]*proposal{{byteCount: byteCount}}, openCount)}
		return q.hasCapacity()
	}
	require.True(t, hasCapacity(maxOpenProposals-1, entryBytes))
	require.False(t, hasCapacity(maxOpenProposals, entryBytes/maxOpenProposals))
	require.True(t, hasCapacity(maxSmallProposals-1, 1000))
	require.False(t, hasCapacity(maxSmallProposals, 1))
}
