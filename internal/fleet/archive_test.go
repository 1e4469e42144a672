package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

type archivingNode struct {
	Node
	store   *verdict.Store
	version feature.Version
}

func (n archivingNode) GetFeatureVersion() feature.Version { return n.version }

func (n archivingNode) Verdicts() (*verdict.Store, error) { return n.store, nil }

func (n archivingNode) Propose(_ context.Context, _ string, payload []byte) error {
	return n.store.ApplyTransferPart(payload)
}

// closedCell retains the alerts from firstSeq to lastSeq.
type closedCell struct {
	Cells
	firstSeq, lastSeq uint64
	// The alerts above restoredSeq have generation.
	restoredSeq uint64
	generation  uint32
}

func (c closedCell) GetLoad(context.Context, string) (Load, error) {
	return Load{IsClosed: true, LastAlertSeq: c.lastSeq}, nil
}

func (c closedCell) ScanAlerts(_ context.Context, _ string, after uint64, visit func(api.Alert) error) (err error) {
	if after > 0 && after+1 < c.firstSeq {
		return &client.StatusError{StatusCode: http.StatusGone}
	}
	for seq := max(after+1, c.firstSeq); seq <= c.lastSeq && err == nil; seq++ {
		alert := api.Alert{Seq: seq}
		if seq > c.restoredSeq {
			alert.Generation = c.generation
		}
		err = visit(alert)
	}
	return err
}

func TestDrainResumesAnArchiveThatRetentionHasOvertaken(t *testing.T) {
	store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.NewMem()}})
	require.NoError(t, err)
	defer store.Close()
	listSeqs := func(after uint64) (seqs []uint64, err error) {
		err = store.ScanArchive("b", after, api.AlertFilter{}, func(line []byte) error {
			var alert api.Alert
			err := json.Unmarshal(line, &alert)
			seqs = append(seqs, alert.Seq)
			return err
		})
		return seqs, err
	}
	requireArchive := func(firstSeq, lastSeq uint64, expected ...uint64) {
		mover := &Mover{node: archivingNode{store: store}, cells: closedCell{firstSeq: firstSeq, lastSeq: lastSeq}}
		require.NoError(t, mover.archiveCell(t.Context(), "b"))
		actual, err := listSeqs(0)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireArchive(1, 2, 1, 2)
	requireArchive(3, 3, 1, 2, 3)
	requireArchive(7, 8, 1, 2, 3, 7, 8)
	requireArchive(7, 9, 1, 2, 3, 7, 8, 9)
	for _, after := range []uint64{1, 3, 5} {
		_, err = listSeqs(after)
		require.ErrorIs(t, err, verdict.ErrExpired)
	}
	resumed, err := listSeqs(6)
	require.NoError(t, err)
	require.Len(t, resumed, 3)
}

func TestArchiveOfACellWithOnlyExpiredAlertsHasItsLastSeq(t *testing.T) {
	const firstSeq, lastSeq = 9, 8
	for name, interruptedSeq := range map[string]uint64{"first drain": 0, "repeated drain": 2} {
		t.Run(name, func(t *testing.T) {
			store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.NewMem()}})
			require.NoError(t, err)
			defer store.Close()
			archiveCell := func(cell closedCell) {
				require.NoError(t, (&Mover{node: archivingNode{store: store}, cells: cell}).archiveCell(t.Context(), "b"))
			}
			alertCount := 0
			scanArchive := func(after uint64) error {
				return store.ScanArchive("b", after, api.AlertFilter{}, func([]byte) error {
					alertCount++
					return nil
				})
			}
			archiveCell(closedCell{firstSeq: 1, lastSeq: interruptedSeq})
			for range 2 {
				archiveCell(closedCell{firstSeq: firstSeq, lastSeq: lastSeq})
				require.ErrorContains(t, scanArchive(1), "seq 2 to 8 have expired")
				require.ErrorContains(t, scanArchive(3), "seq 4 to 8 have expired")
				require.ErrorContains(t, scanArchive(lastSeq+1), "end at seq 8")
				require.NoError(t, scanArchive(lastSeq))
				require.NoError(t, scanArchive(0))
				require.EqualValues(t, interruptedSeq, alertCount, "a read from the start gets what the first drain has archived")
				alertCount = 0
			}

			// The drain is undone, and the cell raises another alert before the next one.
			archiveCell(closedCell{firstSeq: firstSeq, lastSeq: firstSeq})
			require.ErrorContains(t, scanArchive(3), "seq 4 to 8 have expired")
			require.NoError(t, scanArchive(lastSeq))
			require.Equal(t, 1, alertCount)
		})
	}
}

func openAlertStore(t require.TestingT) *verdict.Store {
	store, err := verdict.Open("", verdict.Options{Storage: kv.Options{FS: vfs.NewMem()}})
	require.NoError(t, err)
	return store
}

func TestEachDrainCopiesThePresentFeedOfARestoredCell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := openAlertStore(t)
		defer store.Close()
		commonSeq := rapid.Uint64Range(0, 3).Draw(t, "commonSeq")
		cell := closedCell{firstSeq: 1, lastSeq: commonSeq, restoredSeq: commonSeq}
		for range 4 {
			if rapid.Bool().Draw(t, "isRestored") {
				cell.generation, cell.lastSeq = cell.generation+1, commonSeq
			}
			cell.lastSeq += rapid.Uint64Range(0, 3).Draw(t, "alertCount")
			require.NoError(t, (&Mover{node: archivingNode{store: store}, cells: cell}).archiveCell(t.Context(), "b"))
			var expected, actual []api.Alert
			require.NoError(t, cell.ScanAlerts(t.Context(), "b", 0, func(alert api.Alert) error {
				expected = append(expected, alert)
				return nil
			}))
			require.NoError(t, store.ScanArchive("b", 0, api.AlertFilter{}, func(line []byte) error {
				actual = append(actual, api.Alert{})
				return json.Unmarshal(line, &actual[len(actual)-1])
			}))
			require.Equal(t, expected, actual)
		}
	})
}

func TestDirectoryOfAnEarlierReleaseRefusesToDrainOntoAStaleCopy(t *testing.T) {
	store := openAlertStore(t)
	defer store.Close()
	mover := &Mover{node: archivingNode{store: store, version: feature.Release030}, ownership: NewOwnership("a", api.CellMap{})}
	mover.cells = closedCell{firstSeq: 1, lastSeq: 2}
	require.NoError(t, mover.archiveCell(t.Context(), "b"))
	mover.cells = closedCell{firstSeq: 1, lastSeq: 3, generation: 1}
	require.ErrorContains(t, mover.archiveCell(t.Context(), "b"), "upgrade all nodes of cell a")
}

func TestImportOfNoAlertsClearsTheRecordOfTheirLoss(t *testing.T) {
	former, successor := openAlertStore(t), openAlertStore(t)
	defer former.Close()
	defer successor.Close()
	require.NoError(t, former.ContinueArchive("b", 1, former.ApplyTransferPart).Flush())
	require.NoError(t, successor.ApplyTransferPart(verdict.EncodeArchiveLoss("b")))
	var exported bytes.Buffer
	require.NoError(t, former.ExportArchive("b", &exported))
	require.NoError(t, successor.ImportArchive("b", feature.Release031, &exported, 1, successor.ApplyTransferPart))
	require.NoError(t, successor.ScanArchive("b", 0, api.AlertFilter{}, nil))
}

func TestNewDirectoryAwaitsTheLastPartOfARemovedCell(t *testing.T) {
	former, successor := openAlertStore(t), openAlertStore(t)
	defer former.Close()
	defer successor.Close()
	require.NoError(t, (&Mover{node: archivingNode{store: former}, cells: closedCell{firstSeq: 1, lastSeq: 3}}).archiveCell(t.Context(), "b"))
	var exported bytes.Buffer
	require.NoError(t, former.ExportArchive("b", &exported))
	ownership := NewOwnership("c", api.CellMap{})
	ownership.applied.CellMap = api.CellMap{Revision: 1, Directory: "c", FormerDirectories: []string{"a"}, Cells: []api.Cell{{Name: "a"}, {Name: "c"}}}
	ownership.publishState()
	partCount := 0
	require.NoError(t, successor.ImportArchive("b", feature.Release031, &exported, 1, func(payload []byte) error {
		partCount++
		require.True(t, ownership.AwaitsArchive(successor, "b"))
		return successor.ApplyTransferPart(payload)
	}))
	require.Equal(t, 3, partCount)
	require.False(t, ownership.AwaitsArchive(successor, "b"))
}
