package node

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

func TestSavedStateIsWrittenAsItsJSON(t *testing.T) {
	machines := map[string][]byte{"absent": nil, "empty": {}, `"quoted"`: {1, 2, 3, 4}, "long": bytes.Repeat([]byte{255}, 5000)}
	saved := savedState{Control: pipeline.SavedControl{Index: 7, State: control.NewState(), Machines: machines}, Logs: []pipeline.LogState{{Index: 9}}}
	expected, err := json.Marshal(&saved)
	require.NoError(t, err)
	var output bytes.Buffer
	require.NoError(t, saved.writeTo(&output))
	require.JSONEq(t, string(expected), output.String())

	output.Reset()
	require.NoError(t, new(savedState).writeTo(&output))
	require.NoError(t, json.Unmarshal(output.Bytes(), new(savedState)))
}

// largestWriteMeter discards its input.
type largestWriteMeter struct{ largestBytes int }

func (m *largestWriteMeter) Write(data []byte) (int, error) {
	m.largestBytes = max(m.largestBytes, len(data))
	return len(data), nil
}

func TestSavedStateStreamsItsSnapshots(t *testing.T) {
	saved := savedState{Control: pipeline.SavedControl{Machines: map[string][]byte{"incidents": make([]byte, 1<<20)}}}
	var output largestWriteMeter
	require.NoError(t, saved.writeTo(&output))
	require.Less(t, output.largestBytes, 64<<10)
}
