package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// freshnessLimit is the age from which an acknowledged action must have its verdict on a node that says "current".
const freshnessLimit = time.Second

// checker compares everything that a node would answer with the ground truth and with the other nodes.
type checker struct {
	t      *testing.T
	world  *simulated.World
	source *source
	random *rand.Rand
	// alertLines and alerts are the feed as any node first served it, indexed by seq - 1.
	alertLines [][]byte
	alerts     []api.Alert
	// observeAlert, if set, is told when each node first serves each alert.
	observeAlert func(name string, delay time.Duration)
}

func (c *checker) fail(p *process, format string, arguments ...any) {
	c.t.Helper()
	c.t.Fatalf("%s at %v: %s", p.name, c.world.GetElapsed(), fmt.Sprintf(format, arguments...))
}

// checkProcess runs before every callback of p, and so sees every state of p for as long as it lasted.
func (c *checker) checkProcess(p *process) {
	store, _ := p.node.Verdicts() // A node that is catching up serves only its status.
	for _, cluster := range p.node.Status().Clusters {
		if isOperated(cluster.Cluster) {
			continue
		}
		h := c.source.histories[cluster.Cluster]
		if cluster.State == api.StateCurrent {
			if due := h.getAcknowledgedVersion(c.world.GetElapsed() - freshnessLimit); cluster.CheckedVersion < due {
				c.fail(p, "false current: %s is checked to %d, but %d was acknowledged", cluster.Cluster, cluster.CheckedVersion, due)
			}
		}
		if first := p.checkedVersions[cluster.Cluster] + 1; store != nil && cluster.CheckedVersion >= first {
			if !c.checkVerdicts(p, store, h, first, cluster.CheckedVersion) {
				// Whatever part of its history the node does answer for must be right.
				first += c.random.Int64N(cluster.CheckedVersion + 1 - first)
				last := min(first+c.random.Int64N(50), cluster.CheckedVersion)
				c.checkVerdicts(p, store, h, first, last)
				c.checkWindow(p, store, h, first, last)
				continue
			}
			c.checkWindow(p, store, h, max(first-c.random.Int64N(20), 1), cluster.CheckedVersion)
			p.checkedVersions[cluster.Cluster] = cluster.CheckedVersion
		}
	}
	if store != nil {
		c.checkAlerts(p, store)
	}
}

// isRefused reports whether err is that of a node which has yet to fetch the history. Any other error fails the test.
func (c *checker) isRefused(p *process, err error) bool {
	if !errors.Is(err, verdict.ErrNotFetched) {
		require.NoError(c.t, err)
		return false
	}
	if p.node.Status().Phase == api.PhaseServing {
		c.fail(p, "false repair: the node is serving, but lacks history")
	}
	return true
}

func (c *checker) listVerdicts(store *verdict.Store, cluster string, first, last int64) []api.Verdict {
	verdicts, err := readVerdicts(store, cluster, first, last)
	require.NoError(c.t, err)
	return verdicts
}

func readVerdicts(store *verdict.Store, cluster string, first, last int64) (verdicts []api.Verdict, err error) {
	err = store.ScanVerdicts(cluster, first, last, func(lines []byte) error {
		for line := range bytes.Lines(lines) {
			verdicts = append(verdicts, api.Verdict{})
			if err := json.Unmarshal(line, &verdicts[len(verdicts)-1]); err != nil {
				return err
			}
		}
		return nil
	})
	return verdicts, err
}

// checkVerdicts requires the true verdicts. An action in a lost window may not have arrived yet, and then has none.
// It reports whether the node has answered.
func (c *checker) checkVerdicts(p *process, store *verdict.Store, h *history, first, last int64) bool {
	actual, err := readVerdicts(store, h.Name, first, last)
	if c.isRefused(p, err) {
		return false
	}
	for _, commit := range h.getCommits(first, last) {
		switch expected := commit.expected; {
		case len(actual) == 0 || actual[0].ID != expected.ID:
			if expected.Verdict != api.OutcomeUnchecked {
				c.fail(p, "missing verdict: %s is below the checked version %d", expected.ID, last)
			}
		case actual[0].Verdict != expected.Verdict || !slices.Equal(actual[0].Rules, expected.Rules):
			c.fail(p, "wrong verdict: expected %v, got %v", expected, actual[0])
		default:
			actual = actual[1:]
		}
	}
	if len(actual) > 0 {
		c.fail(p, "verdict without an action: %v", actual[0])
	}
	return true
}

func (c *checker) checkWindow(p *process, store *verdict.Store, h *history, first, checkedVersion int64) {
	result, err := store.Window(h.Name, first, checkedVersion)
	if c.isRefused(p, err) {
		return
	}
	for _, commit := range h.getCommits(first, checkedVersion) {
		outcome := commit.expected.Verdict
		if (result == api.WindowClear && outcome != api.OutcomeSafe) || (result != api.WindowUnchecked && outcome == api.OutcomeUnchecked) {
			c.fail(p, "false window: %d to %d reads %s, but contains %v", first, checkedVersion, result, commit.expected)
		}
	}
	if result, _ := store.Window(h.Name, first, checkedVersion+1); result != api.WindowUnchecked && getChainEnd(store, h.Name) <= checkedVersion {
		c.fail(p, "false window: %s reads %s beyond its checked version %d", h.Name, result, checkedVersion)
	}
}

// getChainEnd can be ahead of the status, which is published after the store has applied a result.
func getChainEnd(store *verdict.Store, cluster string) int64 {
	states := store.Clusters()
	return states[slices.IndexFunc(states, func(state verdict.ClusterState) bool { return state.Cluster == cluster })].End
}

// checkAlerts requires a feed without gaps that is the same, byte for byte, on every node and at all times.
func (c *checker) checkAlerts(p *process, store *verdict.Store) {
	if newest, _ := store.WatchAlerts(); newest <= p.alertCount {
		return
	}
	_, err := store.ScanAlerts(api.AlertQuery{After: p.alertCount}, func(seq uint64, line []byte) error {
		if p.alertCount++; seq != p.alertCount {
			c.fail(p, "gap in the alert feed: expected seq %d, got %d", p.alertCount, seq)
		}
		if seq > uint64(len(c.alerts)) {
			c.addAlert(p, line)
		} else if !bytes.Equal(line, c.alertLines[seq-1]) {
			c.fail(p, "alert changed from %s to %s", c.alertLines[seq-1], line)
		}
		if c.observeAlert != nil {
			c.observeAlert(p.name, c.world.GetElapsed()-c.getCommits(c.alerts[seq-1])[0].time)
		}
		return nil
	})
	c.isRefused(p, err)
}

func (c *checker) getCommits(alert api.Alert) []commit {
	return c.source.histories[alert.Cluster].getCommits(alert.Version, alert.Version)
}

func (c *checker) addAlert(p *process, line []byte) {
	var alert api.Alert
	require.NoError(c.t, json.Unmarshal(line, &alert))
	if !isOperated(alert.Cluster) {
		if commits := c.getCommits(alert); len(commits) == 0 || !slices.Equal(commits[0].expected.Rules, alert.Rules) {
			c.fail(p, "false alert: %s", line)
		}
	}
	if slices.ContainsFunc(c.alerts, func(earlier api.Alert) bool { return earlier.ID == alert.ID }) {
		c.fail(p, "repeated alert: %s", line)
	}
	c.alertLines, c.alerts = append(c.alertLines, line), append(c.alerts, alert)
}

func (c *checker) checkFinalState(p *process) {
	store, err := p.node.Verdicts()
	require.NoError(c.t, err, p.name)
	for _, cluster := range c.source.fleet.Clusters {
		expected := slices.Collect(cluster.ExpectedVerdicts())
		require.Equal(c.t, expected, c.listVerdicts(store, cluster.Name, 1, cluster.LastVersion()), "verdicts on %s", p.name)
	}
	alerts, err := store.ListAlerts(api.AlertQuery{})
	require.NoError(c.t, err)
	alerts = slices.DeleteFunc(alerts, func(alert api.Alert) bool { return isOperated(alert.Cluster) })
	require.NotEmpty(c.t, alerts)
	require.NoError(c.t, c.source.fleet.CompareAlerts(alerts).Err(), "alerts on %s", p.name)
}
