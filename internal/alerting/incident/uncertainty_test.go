package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUncertainConditionPagesOnlyIfItLasts(t *testing.T) {
	const successor = `"put_node":{"name":"n","uid":"second","capacity":{"cpu":1}}`
	pods := []string{formatBind("p1", "batch", "n"), formatBind("p2", "batch", "n")}
	for name, replacement := range map[string]string{"action": successor, "snapshot": formatSnapshot(successor, pods[0], pods[1])} {
		for _, isLasting := range []bool{false, true} {
			c := newLedgerCell(t)
			c.send(`"put_node":{"name":"n","uid":"first","capacity":{"cpu":2}}`, pods[0], pods[1], replacement)
			require.Empty(t, c.reviewAfter(59*time.Second), name)
			if !isLasting {
				c.send(`"unbind":{"pod":"p1"}`)
				require.Empty(t, c.reviewAfter(time.Hour), name)
				continue
			}
			open := c.reviewAfter(time.Second)
			require.Len(t, c.deliver("pager"), 1, name)
			require.Equal(t, "Possible violation: n cpu over-committed: 2 of 1", open[0].Summary)
			require.Regexp(t, "Uncertain: either .* still use it, or the hardware was replaced", open[0].Description)
		}
	}
}
