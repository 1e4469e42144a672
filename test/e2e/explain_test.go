package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestExplainDescribesAnUncheckedAction(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	sendActions := func(firstVersion int, bodies ...string) {
		postActions(t, cell.Nodes[0], formatActions("eu-1", firstVersion, bodies...), http.StatusOK)
	}
	waitForVerdict := func(expected string) {
		for _, node := range cell.Nodes {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				require.Contains(c, getBody(c, node.URL+"/v1/verdicts?cluster=eu-1"), expected)
			})
		}
	}

	sendActions(1,
		`"put_node":{"name":"replaced","uid":"1","capacity":{"gpu":8}}`,
		`"bind":{"pod":"stale","namespace":"batch","node":"replaced","requests":{"gpu":8}}`,
		`"put_node":{"name":"full","capacity":{"gpu":1}}`,
		`"bind":{"pod":"large","namespace":"batch","node":"full","requests":{"gpu":2}}`,
		`"put_node":{"name":"replaced","uid":"2","capacity":{"gpu":4}}`)
	waitForVerdict(`{"id":"eu-1:5","verdict":"unchecked"}`)
	stdout, _ := runOnCell(t, cell, 0, "explain", "eu-1:5")
	require.Regexp(t, `(?s)^UNCHECKED eu-1:5 .*replaced gpu over-committed: 8 of 4.*Uncertain: either .*What to do about`, stdout)
	require.NotContains(t, stdout, "2 of 1", "the finding of the node full is certain")

	sendActions(6, `"unbind":{"pod":"stale"}`)
	waitForVerdict(`{"id":"eu-1:6","verdict":"safe"}`)
	stdout, _ = runOnCell(t, cell, 0, "explain", "eu-1:5")
	require.Contains(t, stdout, "no uncertain finding")

	for _, id := range []string{"eu-1:6", "eu-1:7", "us-1:5"} {
		_, stderr := runOnCell(t, cell, 2, "explain", id)
		require.Contains(t, stderr, "404", id)
	}
}
