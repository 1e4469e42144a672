package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestFiltersFindSmallHoldersAndTheNodeOfAHostPort(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	var lines []string
	addAction := func(format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf(`{"cluster":"eu-1","version":%d,%s}`, len(lines)+1, fmt.Sprintf(format, arguments...)))
	}
	addAction(`"put_node":{"name":"full","capacity":{"cpu":54}}`)
	for index := range 10 {
		addAction(`"put_namespace":{"name":"n%d","tenant":"t%[1]d"}`, index)
		addAction(`"bind":{"pod":"p%d","namespace":"n%[1]d","node":"full","requests":{"cpu":%d}}`, index, 10-index)
	}
	for _, holder := range []string{"a", "b"} {
		addAction(`"put_charges":{"holder":%q,"namespace":"n0","charges":[{"family":"host-port","counter":"k1/TCP/80"}]}`, holder)
	}
	postActions(t, cell.Nodes[0], strings.Join(lines, "\n"), http.StatusOK)
	for rule, filter := range map[string]string{"node-overcommit": "--tenant=t9", "host-port-conflict": "--node=k1"} {
		for _, command := range []string{"alerts", "findings", "incidents"} {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				stdout, _ := runOnCell(t, cell, 0, command, filter, "-o", "json")
				require.Contains(c, stdout, rule, "%s %s", command, filter)
			})
		}
	}
}
