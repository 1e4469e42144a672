package changes

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func applyChange(t *testing.T, history *History, change api.Change, outcomes ...api.ChangeOutcome) {
	for _, change.Outcome = range outcomes {
		require.NoError(t, history.ApplyCommand(EncodeCommand(change), time.Unix(1, 0)))
	}
}

func TestRepeatedCommandsKeepOneEntryThroughASnapshot(t *testing.T) {
	history, change := NewHistory(), api.Change{ID: "a", By: "ada", Request: "PUT /v1/config", Details: "+x"}
	applyChange(t, history, change, api.ChangeUnknown)
	encodeEarlier := history.Freeze()
	applyChange(t, history, change, api.ChangeApplied, api.ChangeUnknown, api.ChangeRefused)
	applyChange(t, history, api.Change{ID: "removed"}, api.ChangeApplied)

	restored := NewHistory()
	require.NoError(t, restored.Restore(history.Freeze()()))
	change.At, change.Outcome = time.Unix(1, 0).UTC(), api.ChangeApplied
	require.Equal(t, []api.Change{change}, restored.List())
	require.NoError(t, restored.Restore(encodeEarlier()))
	require.Equal(t, api.ChangeUnknown, restored.List()[0].Outcome)
}

func TestHistoryIsBoundedAndRemovesRefusalsFirst(t *testing.T) {
	history := NewHistory()
	applyChange(t, history, api.Change{ID: "applied"}, api.ChangeUnknown, api.ChangeApplied)
	for index := range maxChangeCount + 10 {
		applyChange(t, history, api.Change{ID: strconv.Itoa(index)}, api.ChangeUnknown, api.ChangeRefused)
	}
	require.Len(t, history.List(), maxChangeCount)
	require.Equal(t, "applied", history.List()[0].ID)

	for index := range 100 {
		applyChange(t, history, api.Change{ID: "large" + strconv.Itoa(index), Details: strings.Repeat("é", maxTextBytes)}, api.ChangeUnknown)
	}
	require.Len(t, history.List(), maxHistoryBytes/maxTextBytes-1)
	require.Contains(t, history.List()[0].Details, "more bytes are not recorded")
}
