package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/sequence/sequencetest"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

const testCluster = "a"

var startTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

// decisions is what results say about a window.
type decisions struct {
	window               Window
	evaluated, unchecked []int64
	alerts               []api.Alert
}

func (d *decisions) addResult(result *evaluator.Result) error {
	isOutside := func(version int64) bool { return version < d.window.From || version > d.window.To }
	for _, c := range result.Clusters {
		if c.Cluster == d.window.Cluster {
			d.evaluated = append(d.evaluated, slices.DeleteFunc(slices.Clone(c.Evaluated), isOutside)...)
			d.unchecked = append(d.unchecked, slices.DeleteFunc(slices.Clone(c.Unchecked), isOutside)...)
			d.alerts = append(d.alerts, slices.DeleteFunc(slices.Clone(c.Alerts), func(alert api.Alert) bool { return isOutside(alert.Version) })...)
		}
	}
	slices.Sort(d.unchecked)
	return nil
}

// testCell keeps every cut and result, and the checkpoints that a test takes.
type testCell struct {
	Source
	t       require.TestingT
	live    *evaluator.Evaluator
	cuts    []evaluator.Cut
	results []*evaluator.Result
}

type testHistory struct {
	cell     *testCell
	cutCount int
}

func (h testHistory) GetEvaluatorPath() string { return fmt.Sprint("checkpoint-", h.cutCount) }

func (h testHistory) ScanCuts(visit func(evaluator.Cut) error) error {
	for _, cut := range h.cell.cuts[h.cutCount:] {
		if err := visit(cut); err != nil {
			return err
		}
	}
	return nil
}

func newTestCell(t require.TestingT) *testCell {
	c := &testCell{t: t, Source: Source{Evaluator: evaluator.Options{Storage: kv.Options{FS: vfs.NewMem()}}}}
	var err error
	c.live, err = evaluator.Open("", c.Evaluator)
	require.NoError(t, err)
	c.Verdicts, err = verdict.Open("", verdict.Options{})
	require.NoError(t, err)
	c.takeCheckpoint()
	return c
}

func (c *testCell) takeCheckpoint() {
	history := testHistory{c, len(c.cuts)}
	checkpoint, err := c.live.Freeze()
	require.NoError(c.t, err)
	require.NoError(c.t, checkpoint.WriteTo(history.GetEvaluatorPath()))
	c.Histories = append(c.Histories, history)
}

func (c *testCell) applyCut(cut evaluator.Cut, batch ...action.Action) {
	cut.Number, cut.Batches = uint64(len(c.cuts)+1), [][]action.Action{batch}
	cut.Time, cut.SnapshotBarrier = startTime.Add(time.Duration(cut.Number)*time.Second), cut.Number
	result, err := c.live.Apply(cut)
	require.NoError(c.t, err)
	_, err = c.Verdicts.Apply(result, cut.Time)
	require.NoError(c.t, err)
	c.cuts, c.results = append(c.cuts, cut), append(c.results, result)
}

func (c *testCell) exportWindow(from, to int64) (string, error) {
	var output strings.Builder
	err := Write(&output, c.Source, Window{testCluster, from, to})
	return output.String(), err
}

func evaluateExport(text string, options Options) (decisions, error) {
	actual := decisions{window: Window{testCluster, 1, math.MaxInt64}}
	options.Evaluator.Logger = slog.New(slog.DiscardHandler)
	err := Evaluate(strings.NewReader(text), options, actual.addResult)
	return actual, err
}

func TestExportReproducesVerdictsAndAlerts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := newTestCell(t)
		for index, batch := range sequencetest.DrawBatches(t, sequencetest.DrawArrivals(t, testCluster, rapid.SampledFrom([]string{"b", "a@2"}).Draw(t, "other"))) {
			var cut evaluator.Cut
			switch rapid.IntRange(0, 7).Draw(t, "event") {
			case 1:
				expires := startTime.Add(time.Duration(index+rapid.IntRange(0, 5).Draw(t, "lifetime")) * time.Second)
				cut.Config = &config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleUnknownDevice, Reason: "test", Expires: expires}}}
			case 5:
				for _, state := range cell.Verdicts.Clusters() {
					cut.DeclareLost = append(cut.DeclareLost, evaluator.Gap{Cluster: state.Cluster, ChainEnd: state.End, TimeoutCount: state.TimeoutCount})
				}
			}
			if cell.applyCut(cut, batch...); index%8 == 1 {
				cell.takeCheckpoint()
			}
		}
		_, lastDecided, err := cell.Verdicts.GetLastVersions(testCluster)
		require.NoError(t, err)
		from := rapid.Int64Range(0, lastDecided).Draw(t, "from")
		expected := decisions{window: Window{testCluster, from, lastDecided + 1 - rapid.Int64Range(0, lastDecided-from).Draw(t, "omittedCount")}}
		text, err := cell.exportWindow(from, expected.window.To)
		if lastDecided == 0 {
			require.ErrorIs(t, err, verdict.ErrNotFound)
			return
		}
		require.NoError(t, err)
		for _, result := range cell.results {
			require.NoError(t, expected.addResult(result))
		}
		actual, err := evaluateExport(text, Options{})
		require.NoError(t, err)
		actual.window = expected.window
		require.Equal(t, expected, actual)
	})
}

func newCellWithViolations(t require.TestingT) *testCell {
	cell := newTestCell(t)
	for version := range int64(4) {
		cell.applyCut(evaluator.Cut{Config: &config.Evaluation{}}, sequencetest.NewViolation(testCluster, version, version+1))
		cell.takeCheckpoint()
	}
	return cell
}

func TestWindowBeforeHistoryIsRefused(t *testing.T) {
	cell := newCellWithViolations(t)
	cell.Histories = cell.Histories[2:]
	text, err := cell.exportWindow(2, 4)
	require.ErrorIs(t, err, verdict.ErrExpired)
	require.ErrorContains(t, err, "export from version 3 on")
	require.Empty(t, text)
	text, err = cell.exportWindow(0, math.MaxInt64)
	require.NoError(t, err)
	require.Contains(t, text, Signature+`{"format":1,"cluster":"a","from":3,"to":4}}`)
}

func TestConfigOptionReplacesExportedConfiguration(t *testing.T) {
	text, err := newCellWithViolations(t).exportWindow(2, 3)
	require.NoError(t, err)
	rules := map[api.Rule]config.RuleSetting{api.RuleUnknownDevice: {Mode: config.ModeOff}}
	actual, err := evaluateExport(strings.ReplaceAll(text, "\n", "\r\n"), Options{Config: &config.Evaluation{Rules: rules}})
	require.NoError(t, err)
	require.Equal(t, []int64{2, 3}, actual.evaluated)
	require.Empty(t, actual.alerts)
}

func TestSnapshotAboveLineLimitIsExported(t *testing.T) {
	cell := newTestCell(t)
	for part := range 3 {
		next := sequencetest.NewSnapshotPart(testCluster, 0, 9, part, 3)
		body := next.Body.(*action.Snapshot)
		for index := range 3000 {
			body.Objects = append(body.Objects, &action.PutNode{Name: fmt.Sprintf("%d-%0500d", part, index)})
		}
		body.Objects = append(body.Objects, sequencetest.NewViolation(testCluster, 0, int64(part)).Body)
		cell.applyCut(evaluator.Cut{}, next)
	}
	text, err := cell.exportWindow(9, 9)
	require.NoError(t, err)
	require.Contains(t, text, `{"block":`)
	actual, err := evaluateExport(text, Options{})
	require.NoError(t, err)
	require.Equal(t, cell.results[2].Clusters[0].Alerts, actual.alerts)
}

func TestExportWithoutAnyOneLineIsRefused(t *testing.T) {
	text, err := newCellWithViolations(t).exportWindow(2, 4)
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(text))
	for index := range lines {
		_, err := evaluateExport(strings.Join(slices.Delete(slices.Clone(lines), index, index+1), ""), Options{})
		require.Error(t, err, "without line %d", index+1)
	}
}

func FuzzEvaluate(f *testing.F) {
	text, err := newCellWithViolations(f).exportWindow(2, 3)
	require.NoError(f, err)
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := evaluateExport(string(data), Options{}); err != nil {
			return
		}
		data = bytes.TrimRight(data, "\r\n")
		var last record
		require.NoError(t, json.Unmarshal(data[bytes.LastIndexByte(data, '\n')+1:], &last))
		require.NotNil(t, last.Checksum)
	})
}
