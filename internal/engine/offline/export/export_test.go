package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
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
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

const testCluster = "a"

var startTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

// decisions is what results say about a window.
type decisions struct {
	window               Window
	evaluated, unchecked []int64
	alerts               []api.Alert
}

func (d *decisions) addOutcome(outcome *cluster.EpochOutcome) error {
	if outcome.Cluster != d.window.Cluster {
		return nil
	}
	isOutside := func(version int64) bool { return version < d.window.From || version > d.window.To }
	d.evaluated = append(d.evaluated, slices.DeleteFunc(slices.Clone(outcome.Evaluated), isOutside)...)
	d.unchecked = append(d.unchecked, slices.DeleteFunc(slices.Clone(outcome.Unchecked), isOutside)...)
	for _, alert := range outcome.Alerts {
		if !isOutside(alert.Version) {
			alert.Seq, alert.RaisedAt = 0, time.Time{}
			d.alerts = append(d.alerts, alert)
		}
	}
	slices.Sort(d.unchecked)
	return nil
}

// testCell keeps every input and result, and the checkpoints that a test takes.
type testCell struct {
	Source
	t       require.TestingT
	fs      vfs.FS
	live    *clustertest.Cell
	results []*cluster.Result
}

// testHistory has the file of testCluster, unless that did not exist yet.
type testHistory struct {
	cell       *testCell
	inputCount int
	configure  *cluster.Configure
	file       []byte
}

func (h *testHistory) getDirectory() string { return fmt.Sprint("checkpoint-", h.inputCount) }

func (h *testHistory) ReadHeader(string) (cluster.Header, error) {
	if h.file == nil {
		return cluster.Header{}, nil
	}
	return cluster.ReadHeader(bytes.NewReader(h.file))
}

func (h *testHistory) OpenCluster(name string, options cluster.Options) (opened *cluster.Cluster, release func(), err error) {
	options.Blocks, err = cluster.OpenBlockStore(h.getDirectory(), kv.Options{FS: h.cell.fs})
	require.NoError(h.cell.t, err)
	if h.file == nil {
		return cluster.New(name, h.configure, options), func() {}, nil
	}
	opened, err = cluster.Load(bytes.NewReader(h.file), options)
	return opened, func() {}, err
}

func (h *testHistory) ScanInputs(name string, visit func(uint64, *cluster.DecodedInput) error) error {
	for offset, input := range h.cell.live.Log[h.inputCount:] {
		if share := input.Select(name); share != nil {
			decoded, err := share.Decode()
			require.NoError(h.cell.t, err)
			if err := visit(uint64(h.inputCount+offset+1), decoded); err != nil {
				return err
			}
		}
	}
	return nil
}

func newTestCell(t require.TestingT) *testCell {
	c := &testCell{t: t, fs: vfs.NewMem()}
	blocks, err := cluster.OpenBlockStore("", kv.Options{FS: c.fs})
	require.NoError(t, err)
	c.live = clustertest.NewCell(cluster.Options{Blocks: blocks})
	c.Verdicts, err = verdict.Open("", verdict.Options{})
	require.NoError(t, err)
	c.takeCheckpoint()
	return c
}

func (c *testCell) takeCheckpoint() {
	history := &testHistory{cell: c, inputCount: len(c.live.Log), configure: c.live.Configure}
	if live := c.live.Clusters[testCluster]; live != nil {
		frozen, err := live.Freeze()
		require.NoError(c.t, err)
		var file bytes.Buffer
		_, err = frozen.WriteTo(&file)
		require.NoError(c.t, err)
		history.file = file.Bytes()
	}
	checkpoint, err := c.live.Options.Blocks.Freeze()
	require.NoError(c.t, err)
	require.NoError(c.t, checkpoint.WriteTo(history.getDirectory()))
	c.Histories = append(c.Histories, history)
}

func (c *testCell) getNextTime() time.Time {
	return startTime.Add(time.Duration(len(c.live.Log)+1) * time.Second)
}

func (c *testCell) appendInput(input *cluster.Input) {
	input.Time = c.getNextTime()
	results, err := c.live.Append(input)
	require.NoError(c.t, err)
	for _, result := range results {
		_, err = c.Verdicts.Apply(result, input.Time)
		require.NoError(c.t, err)
	}
	c.results = append(c.results, results...)
}

func (c *testCell) appendActions(actions ...action.Action) {
	c.appendInput(clustertest.NewInput(time.Time{}, actions...))
}

func (c *testCell) appendConfig(evaluation *config.Evaluation) {
	c.appendInput(&cluster.Input{Configure: &cluster.Configure{Revision: uint64(len(c.live.Log) + 1), Evaluation: evaluation}})
}

func (c *testCell) timeOutGaps() {
	for _, state := range c.Verdicts.Clusters() {
		c.appendInput(&cluster.Input{GapTimeout: &cluster.GapTimeout{Cluster: state.Cluster, ChainEnd: state.End, TimeoutCount: state.TimeoutCount}})
	}
}

func (c *testCell) listDecisions(window Window) decisions {
	listed := decisions{window: window}
	for _, result := range c.results {
		for index := range result.Outcome.Epochs {
			require.NoError(c.t, listed.addOutcome(&result.Outcome.Epochs[index]))
		}
	}
	return listed
}

// requireReproduction exports window, and compares its evaluation with that of the cell.
func (c *testCell) requireReproduction(window Window) decisions {
	var text strings.Builder
	require.NoError(c.t, Write(&text, c.Source, window))
	actual := decisions{window: Window{window.Cluster, 1, math.MaxInt64}}
	require.NoError(c.t, Evaluate(strings.NewReader(text.String()), Options{}, actual.addOutcome))
	actual.window = window
	require.Equal(c.t, c.listDecisions(window), actual)
	return actual
}

func (c *testCell) exportWindow(from, to int64) (string, error) {
	var output strings.Builder
	err := Write(&output, c.Source, Window{testCluster, from, to})
	return output.String(), err
}

func evaluateExport(text string, options Options) (decisions, error) {
	actual := decisions{window: Window{testCluster, 1, math.MaxInt64}}
	err := Evaluate(strings.NewReader(text), options, actual.addOutcome)
	return actual, err
}

func TestExportReproducesVerdictsAndAlerts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := newTestCell(t)
		for index, batch := range chaintest.DrawBatches(t, chaintest.DrawArrivals(t, testCluster, rapid.SampledFrom([]string{"b", "a@2"}).Draw(t, "other"))) {
			switch rapid.IntRange(0, 7).Draw(t, "event") {
			case 1:
				expires := cell.getNextTime().Add(time.Duration(rapid.IntRange(0, 5).Draw(t, "lifetime")) * time.Second)
				cell.appendConfig(&config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleUnknownDevice, Reason: "test", Expires: expires}}})
			case 5:
				cell.timeOutGaps()
			}
			if cell.appendActions(batch...); index%8 == 1 {
				cell.takeCheckpoint()
			}
		}
		name := rapid.SampledFrom([]string{testCluster, "a@2"}).Draw(t, "name")
		_, lastDecided, err := cell.Verdicts.GetLastVersions(name)
		require.NoError(t, err)
		from := rapid.Int64Range(0, lastDecided).Draw(t, "from")
		window := Window{name, from, lastDecided + 1 - rapid.Int64Range(0, lastDecided-from).Draw(t, "omittedCount")}
		if lastDecided == 0 {
			require.ErrorIs(t, Write(io.Discard, cell.Source, window), verdict.ErrNotFound)
			return
		}
		cell.requireReproduction(window)
	})
}

// Without the timeout that the cell had, a chain would take version 41 first and skip the snapshot.
func TestSnapshotAfterLostGapIsEvaluatedBeforeActionThatForks(t *testing.T) {
	cell := newTestCell(t)
	cell.appendActions(chaintest.NewViolation(testCluster, 0, 14), chaintest.NewSafeAction(testCluster, 38, 39))
	cell.timeOutGaps()
	cell.appendActions(chaintest.NewSnapshotPart(testCluster, 39, 40, 0, 1), chaintest.NewViolation(testCluster, 0, 41))
	require.Equal(t, []int64{14, 40, 41}, cell.requireReproduction(Window{testCluster, 1, 41}).evaluated)
}

func TestWindowEndsInTheLastPartOfAStepWithManyAlerts(t *testing.T) {
	const actionCount = 200
	cell := newTestCell(t)
	var actions []action.Action
	for version := range int64(actionCount) {
		unknown := []action.Entry{{Pool: "a", Device: "0"}, {Pool: "b", Device: "0"}, {Pool: "c", Device: "0"}}
		claim := &action.Allocate{Claim: fmt.Sprint("claim-", version), Namespace: "batch", Devices: unknown}
		actions = append(actions, action.Action{Cluster: testCluster, Version: version + 1, PrevVersion: version, Body: claim})
	}
	cell.appendActions(actions...)
	require.Greater(t, len(cell.results), 1)
	require.Len(t, cell.requireReproduction(Window{testCluster, 1, actionCount}).alerts, actionCount)
}

func TestExportOfRecreatedClusterOmitsTheDeletedOne(t *testing.T) {
	cell := newCellWithViolations(t)
	cell.appendInput(&cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: cluster.Delete, Name: testCluster, Generation: 1}})
	cell.results = nil
	const recreated = testCluster + "@2"
	cell.appendActions(chaintest.NewSafeAction(recreated, 0, 1), chaintest.NewSafeAction(recreated, 1, 2))
	require.Equal(t, []int64{2}, cell.requireReproduction(Window{recreated, 2, 2}).evaluated)
}

func newCellWithViolations(t require.TestingT) *testCell {
	cell := newTestCell(t)
	for version := range int64(4) {
		cell.appendConfig(&config.Evaluation{})
		cell.appendActions(chaintest.NewViolation(testCluster, version, version+1))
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
	require.Contains(t, text, Signature+`{"format":2,"cluster":"a","from":3,"to":4}}`)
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

func TestPartAboveLineLimitIsExported(t *testing.T) {
	cell := newTestCell(t)
	for part := range 3 {
		next := chaintest.NewSnapshotPart(testCluster, 0, 9, part, 3)
		body := next.Body.(*action.Snapshot)
		for index := range 4500 * part {
			body.Objects = append(body.Objects, &action.PutNode{Name: fmt.Sprintf("%d-%0500d", part, index)})
		}
		body.Objects = append(body.Objects, chaintest.NewViolation(testCluster, 0, int64(part)).Body)
		cell.appendActions(next)
	}
	text, err := cell.exportWindow(9, 9)
	require.NoError(t, err)
	require.Contains(t, text, `{"block":`)
	actual, err := evaluateExport(text, Options{})
	require.NoError(t, err)
	require.Equal(t, cell.listDecisions(Window{testCluster, 9, 9}).alerts, actual.alerts)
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
