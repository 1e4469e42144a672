package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeBacklogStaysOnOneNodeAndSmallOnesFillTheOthers(t *testing.T) {
	nodes := []*node{{}, {}, {}}
	var balancer bulkBalancer
	var releases []func()
	assignNode := func(cluster string) *node {
		selected, release := balancer.assignNode(nodes, cluster, minBulkBytes)
		releases = append(releases, release)
		return selected
	}
	first := assignNode("large")
	for range 19 {
		require.Same(t, first, assignNode("large"))
	}
	for index := range 40 {
		require.NotSame(t, first, assignNode(fmt.Sprint("small-", index)))
	}
	for _, n := range nodes {
		require.Equal(t, 20*minBulkBytes, balancer.inFlightBytes[n])
	}
	require.Same(t, first, assignNode("large"))
	first.avoid()
	require.NotSame(t, first, assignNode("large"))
	for _, release := range releases {
		release()
	}
	require.Empty(t, balancer.clusters)
	require.Empty(t, balancer.inFlightBytes)
}
