package report

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestCompleteListsFitInOneCommandOfAMove(t *testing.T) {
	const maxAlertBytes = 3 << 19 // A command has 2 MiB, of which other alerts can take a quarter.
	for _, character := range []string{"n", "<", "\"", "\x01", "\u2028"} {
		for nodeCount := 1000; nodeCount <= 64_000; nodeCount *= 2 {
			var nodes []string
			for index := range nodeCount {
				nodes = append(nodes, fmt.Sprint(strings.Repeat(character, 55), index))
			}
			bounded := Activation{Evidence: []api.Evidence{{Nodes: nodes}}}
			bounded.boundLists(true)
			encoded, err := json.Marshal([]string(bounded.Evidence[0].Nodes))
			require.NoError(t, err)
			require.Less(t, len(encoded), maxAlertBytes, "%d names of %q", nodeCount, character)
			require.True(t, bounded.HasCompleteLists || nodeCount > 1000)
		}
	}
}
