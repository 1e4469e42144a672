package verdict

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestArchiveResumesSurvivesACheckpointAndExpires(t *testing.T) {
	drained, directory := newTestStore(t, Options{}), newTestStore(t, Options{})
	drained.appendActions("a", 100, 30)
	alerts, err := drained.ListAlerts(api.AlertQuery{})
	require.NoError(t, err)
	// The first attempt is interrupted with alerts that it has not committed.
	for _, end := range []int{20, len(alerts)} {
		after := directory.GetArchivedSeq("old")
		writer := NewArchiveWriter("old", after, 1000, func(payload []byte) error {
			return errors.Join(directory.ApplyTransferPart(payload), directory.ApplyTransferPart(payload))
		})
		for _, alert := range alerts[after:end] {
			require.NoError(t, writer.Add(alert))
		}
		if end == len(alerts) {
			require.NoError(t, writer.Flush())
		}
	}
	directory.restoreFromCheckpoint()
	scanArchive := func(after uint64) (archived []api.Alert, err error) {
		err = directory.ScanArchive("old", after, api.AlertFilter{}, func(line []byte) error {
			archived = append(archived, api.Alert{})
			return json.Unmarshal(line, &archived[len(archived)-1])
		})
		return archived, err
	}
	for after := range alerts {
		archived, err := scanArchive(uint64(after))
		require.NoError(t, err)
		require.Equal(t, alerts[after:], archived)
	}

	directory.SetRetention(config.Retention{AlertAge: config.Duration(time.Hour)})
	for range 3 {
		directory.now = directory.now.Add(time.Hour)
		directory.appendActions("b", 1, 0)
	}
	_, err = scanArchive(1)
	require.ErrorIs(t, err, ErrExpired)
}

func TestLateHistoryLeavesTheVerdictsOfAFinishedMove(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	source.appendActions("a", 3000, 10)
	var exported bytes.Buffer
	require.NoError(t, source.ExportHistory("a", "source", nil, &exported))
	late := History{Name: "a", Generation: 2, SourceID: 1, Previous: target.GetImport("a")}
	require.NoError(t, target.importCluster("a", 1, source.exportCluster("a")))
	require.ErrorIs(t, SplitHistory(late, &exported, 1, target.ApplyTransferPart), ErrInvalidTransfer)
	require.Equal(t, source.listVerdicts("a", 1, 3000), target.listVerdicts("a", 1, 3000))
}

func TestHistoryAndRestEqualTheSource(t *testing.T) {
	source, target := newTestStore(t, Options{}), newTestStore(t, Options{})
	// The second copy of the history continues the first, as after an abandoned move.
	for range 2 {
		source.appendActions("a", 3000, 1500)
		var exported bytes.Buffer
		history := History{Name: "a", Generation: 1, SourceID: 1, Previous: target.GetImport("a")}
		require.NoError(t, source.ExportHistory("a", "source", history.Previous.Copied, &exported))
		require.NoError(t, SplitHistory(history, &exported, 1, target.ApplyTransferPart))
		require.Empty(t, target.Clusters())
		target.restoreFromCheckpoint()
	}
	source.appendActions("a", 3000, 1500)
	var rest bytes.Buffer
	require.NoError(t, source.ExportCluster("a", "source", target.GetImport("a").Copied, &rest))
	require.NoError(t, target.importCluster("a", 1, rest.Bytes()))
	require.Len(t, target.listVerdicts("a", 1, 9000), 9000)
	require.Equal(t, source.listVerdicts("a", 1, 9000), target.listVerdicts("a", 1, 9000))
}
