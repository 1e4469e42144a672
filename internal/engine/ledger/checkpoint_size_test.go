package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

// largestWrite is an io.Writer that keeps the size of its largest write, which is one chunk of a checkpoint.
type largestWrite struct{ byteCount int }

func (w *largestWrite) Write(data []byte) (int, error) {
	w.byteCount = max(w.byteCount, len(data))
	return len(data), nil
}

// A chunk has a limit, so no record may be much larger than the actions that caused it.
func TestRepricedDeviceDoesNotMultiplyChunkSize(t *testing.T) {
	var costs []string
	for index := range 2000 {
		costs = append(costs, fmt.Sprintf(`"c%d":1`, index))
	}
	longName, amounts := strings.Repeat("n", action.MaxNameBytes), strings.Join(costs, ",")
	s := newScript(t)
	s.requireSafe(fmt.Sprintf(`"put_pool":{"name":"gpu","counters":{%s},"devices":[{"name":%q,"consumes":{%[1]s}}]}`, amounts, longName),
		formatClaim("c1", longName), fmt.Sprintf(`"actor":%q,"put_pool":{"name":"gpu","devices":[{"name":%[1]q}]}`, longName))
	var output largestWrite
	_, err := s.Freeze().WriteTo(&output)
	require.NoError(t, err)
	require.Less(t, output.byteCount, 128<<10)
	s.reloadLedger()
}

func TestCheckpointLoadsDefinitionWhoseBinaryFormExceedsLineLimit(t *testing.T) {
	var limits []string
	for index := range 300_000 {
		limits = append(limits, fmt.Sprintf(`"%08d":1`, index))
	}
	s := newScript(t)
	s.requireSafe(`"put_quota":{"tenant":"acme","limits":{` + strings.Join(limits, ",") + `}}`)
	s.reloadLedger()
}
