//go:build faults

package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/overlay"
)

// mutants each remove one part of the cell's protocol by replacing source text below internal/cell.
var mutants = []struct{ name, file, original, replacement string }{
	{"result without compare-and-set", "control/state.go", "s.Positions[result.Name] == result.From", "true"},
	{"result compares only the step", "control/state.go", "s.Positions[result.Name] == result.From", "s.Positions[result.Name].Step == result.From.Step"},
	{"dispute without compare-and-set", "control/state.go", " && s.Positions[dispute.Name] == dispute.From", ""},
	{"configuration without compare-and-set", "control/state.go", "request.ExpectedRevision != s.Revision", "false"},
	{"minority decides a dispute", "control/vote.go", "count > memberCount/2", "count > 0"},
	{"acknowledgement before the last batch", "ingest/ingester.go", "request.remainingBatches > 0 || request.done == nil {\n\t\treturn\n\t}",
		"request.done == nil {\n\t\treturn\n\t}\ndefer i.finishRequest(request, nil)"},
	{"failed proposal is acknowledged", "ingest/proposer.go", "i.finishRequest(committed.request, err)", "i.finishRequest(committed.request, nil)"},
	{"routing hashes the epoch", "ingest/routing.go", "name, _ := action.SplitEpoch(cluster)", "name, _ := cluster, action.SplitEpoch"},
	{"batch is proposed without a pipeline", "ingest/proposer.go", "if !i.cell.IsStateLoaded() {", "if false {"},
	{"full cluster is admitted", "ingest/proposer.go", "isFull := load.isFull(r.total)", "isFull := false"},
	{"waiting actions reserve no memory", "ingest/memory.go", "total.WaitingBytes + total.BacklogBytes", "total.BacklogBytes"},
	{"configuration returns before the logs have it", "node/commands.go", "return n.isInEveryLog(current.Revision)", "return current != nil"},
	{"lower revision replaces a log's", "pipeline/dispatcher.go", " && d.state.IsSupersededBy(entry.shared.input.Configure)", ""},
	{"new cluster ignores its log's configuration", "pipeline/dispatcher.go", "Configure: d.state.getConfigure()}", "Configure: LogState{}.getConfigure()}"},
	{"replay starts at the log's state", "pipeline/state.go", "d.readIndex = min(d.readIndex, loaded.CoveredIndex)", "_ = d"},
	{"detaching skips an input", "pipeline/runner.go", "r.queue[r.takenCount].index - 1", "r.queue[r.takenCount].index"},
	{"detached runner queues new input", "pipeline/runner.go", "if !r.isDetached {\n\t\tr.enqueue(added)", "if true {\n\t\tr.enqueue(added)"},
	{"dispatcher waits for a stuck cluster", "pipeline/dispatcher.go", "d.detachLargestQueue(p.options.MaxQueuedBytes / largeQueueDivisor)", ""},
	{"file covers input that it lacks", "pipeline/state.go", "coveredIndex = r.queue[0].index - 1", "coveredIndex = r.dispatcher.readIndex"},
	{"unpublished step enters a checkpoint", "pipeline/state.go", "VerifiedStep: r.getTrustedStep()", "VerifiedStep: r.summary.position.Step"},
	{"one node confirms a step", "node/confirmation.go", "steps[(len(steps)-1)/2]", "steps[len(steps)-1]"},
	{"unconfirmed cluster moves", "node/clusters.go", "!info.IsFenced ||", "true ||"},
	{"checkpoint ignores the peer's truncated log", "node/checkpoint_commit.go", "group < len(j.requestedIndexes)", "false"},
	{"download replaces later steps", "node/catchup.go", "peer.Checkpoint.StepCount > l.countLocalSteps()", "true"},
	{"rejected proposal is not repeated", "pipeline/proposer.go", "r.attempt == result.attempt && r.published.Step < result.lastStep", "false"},
	{"followers never propose", "pipeline/proposer.go", "return max(dueAt, movedAt) + delay, isUrgent", "return max(notDue, movedAt, delay), isUrgent"},
	{"digests are not compared", "pipeline/verification.go", "case r.compared == target:", "case true:"},
	{"disputed window stays checked", "pipeline/publisher.go", "if effects.Dispute != nil {", "if false {"},
	{"dispute ends with its first part", "pipeline/verification.go", "	if isLast {", "	if true {"},
	{"unpublished input is current", "status/tracker.go", "target.CoveredIndex < log.appliedIndex", "false"},
	{"unread input is current", "status/tracker.go", "min(t.groups[0].AppliedAt, log.AppliedAt)", "t.groups[0].AppliedAt"},
	{"gap of unknown age is current", "status/epoch.go", "knownAfter = Never", "knownAfter += 0"},
	{"gap timer runs while the cluster is behind", "control/gaptimer.go", "if gap.IsTimed {", "if true {"},
	{"local clock dates entries", "node/clock.go", "local.Sub(agreed).Abs() > maxClockSkew", "agreed.IsZero()"},
	{"partial checkpoint counts as repaired", "node/checkpoint_commit.go", "isRepaired = !written.IsPartial()", "isRepaired = true"},
	{"fetched history counts before it is durable", "node/history_fetch.go", "l.storage != nil && l.storage.isRepaired", "l.hasWholeHistory()"},
	{"publication passes a waiting result", "pipeline/controlreader.go", "if c.awaited == nil {", "if true {"},
	{"download drops the local history", "checkpoint/excerpt.go", "previous == nil {", "true {"},
	{"earliest clock wins", "node/clock.go", "return findNearest(*agreed), true", "return candidates[0], true"},
	{"median of a bare majority wins", "node/clock.go", "max(len(origins)/2, maxWrongCount)", "max(len(origins)/2, 0*maxWrongCount)"},
	{"restart forgets uncommitted versions", "node/node.go", "\tn.logged.start()\n", ""},
}

// TestMutants requires that the ordinary tests fail for every mutant. The simulation is the slowest, and runs last.
func TestMutants(t *testing.T) {
	const root = "../../internal/cell/"
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			substitution := overlay.Substitution{Path: root + mutant.file, Original: mutant.original, Replacement: mutant.replacement}
			var failedTests []string
			var output []byte
			for _, packages := range [][]string{{root + "control", root + "ingest", root + "status"}, {root + "node"}, {"."}} {
				if len(failedTests) == 0 {
					failedTests, output = overlay.ListFailedTests(t, substitution, append([]string{"-failfast"}, packages...)...)
				}
			}
			require.NotEmpty(t, failedTests, "no test failed:\n%s", output)
			t.Logf("caught by %v", failedTests)
		})
	}
}
