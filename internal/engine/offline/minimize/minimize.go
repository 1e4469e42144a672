// Package minimize shrinks a recording to the actions and objects that one alert needs.
package minimize

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/offline/recording"
)

// Options configures Run.
type Options struct {
	Paths []string
	Stdin io.Reader
	// AlertID is the ID of the violating action.
	AlertID string
	// Config may be nil.
	Config *config.Evaluation
}

// Result is a recording whose last action raises the alert.
type Result struct {
	// Actions keep their IDs, times and actors. Only PrevVersion and the contents of snapshots and transactions differ.
	Actions []action.Action
	// Alert is the one that Actions raise.
	Alert *api.Alert
	// Before is the size of the cluster's history up to the alert, and After that of Actions.
	Before, After Size
}

// Size is the size of a recording. The parts of an action count as one action.
type Size struct {
	ActionCount int
	// ChangeCount counts each object of a snapshot, each change of a transaction, and each other action.
	ChangeCount int
}

// Run returns a recording that raises the alert with the same rules, for some of the same subjects, and with the same counters.
// No other action of it violates a rule
// or is unchecked, unless it did so in the input. Removing any one change from it would break one of these properties.
func Run(ctx context.Context, options Options) (*Result, error) {
	epochName, version, err := action.ParseID(options.AlertID)
	if err != nil {
		return nil, err
	}
	m := minimizer{ctx: ctx, config: options.Config, now: time.Now(), alertID: action.FormatID(epochName, version)}
	input, err := readCluster(ctx, options, epochName)
	if err != nil {
		return nil, err
	}
	evaluated := new(history)
	m.original, err = m.evaluate(input, recording.Options{ObserveWork: evaluated.addWork})
	if errors.Is(err, recording.ErrOutOfOrder) {
		evaluated = new(history)
		m.original, err = m.evaluate(input, recording.Options{ObserveWork: evaluated.addWork, Unordered: true})
	}
	if err != nil {
		return nil, err
	}
	alert := m.original.alerts[m.alertID]
	switch {
	case alert == nil && m.original.unchecked[m.alertID]:
		return nil, fmt.Errorf("action %s is unchecked, so it has no alert", m.alertID)
	case alert == nil && !slices.ContainsFunc(input, func(read action.Action) bool { return read.Version == version && read.Cluster == epochName }):
		return nil, fmt.Errorf("the input has no action %s", m.alertID)
	case alert == nil:
		return nil, fmt.Errorf("action %s raises no alert; if it needs a configuration, pass --config", m.alertID)
	}
	evaluated.truncateAfter(epochName, version)
	m.history, m.kept = evaluated, evaluated.listChanges()
	result := &Result{Before: measureSize(m.kept)}
	if err := m.reduce(); err != nil {
		return nil, err
	}
	result.Actions, result.After = m.history.buildActions(m.kept), measureSize(m.kept)
	result.Alert = m.keptAlert
	return result, nil
}

type minimizer struct {
	ctx     context.Context
	config  *config.Evaluation
	now     time.Time
	alertID string

	original *verdicts
	history  *history
	// kept is the smallest subset of the history so far that raises the alert, in order.
	kept      []*change
	keptAlert *api.Alert
}

// verdicts has the actions that are not safe, by ID.
type verdicts struct {
	alerts    map[string]*api.Alert
	unchecked map[string]bool
}

// retainedMemory is the cluster.Memory of actions that stay allocated, whether or not a chain refers to them.
type retainedMemory struct{}

func (retainedMemory) MeasureBytes() int { return 0 }
func (retainedMemory) Release()          {}

// evaluate runs actions through the state machine of `plimsoll check`.
func (m *minimizer) evaluate(actions []action.Action, options recording.Options) (*verdicts, error) {
	found := &verdicts{alerts: map[string]*api.Alert{}, unchecked: map[string]bool{}}
	options.Storage, options.Config, options.Now = kv.Options{FS: vfs.NewMem(), Directory: "blocks"}, m.config, m.now
	evaluation, err := recording.New(m.ctx, options, func(result *cluster.Result) error {
		for _, outcome := range result.Outcome.Epochs {
			for index, alert := range outcome.Alerts {
				found.alerts[alert.ID] = &outcome.Alerts[index]
			}
			for _, version := range outcome.Unchecked {
				found.unchecked[action.FormatID(outcome.Cluster, version)] = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer evaluation.Close()
	if err := evaluation.Add(new(cluster.Grouper).GroupActions(actions, retainedMemory{})); err != nil {
		return nil, err
	}
	return found, evaluation.Finish()
}

// tryCandidate keeps changes if they reproduce the alert.
func (m *minimizer) tryCandidate(changes []*change) (bool, error) {
	found, err := m.evaluate(m.history.buildActions(changes), recording.Options{})
	if err != nil {
		return false, err
	}
	for id := range found.unchecked {
		if !m.original.unchecked[id] {
			return false, nil
		}
	}
	for id, alert := range found.alerts {
		original := m.original.alerts[id]
		if original == nil || slices.ContainsFunc(alert.Rules, func(rule api.Rule) bool { return !slices.Contains(original.Rules, rule) }) {
			return false, nil
		}
	}
	if alert := found.alerts[m.alertID]; alert == nil || !isSameAlert(alert, m.original.alerts[m.alertID]) {
		return false, nil
	}
	m.kept, m.keptAlert = changes, found.alerts[m.alertID]
	return true, nil
}

// isSameAlert permits fewer subjects, but at least one for each rule.
func isSameAlert(alert, expected *api.Alert) bool {
	for _, evidence := range alert.Evidence {
		if !slices.ContainsFunc(expected.Evidence, func(original api.Evidence) bool { return isSameEvidence(evidence, original) }) {
			return false
		}
	}
	return alert.FirstSnapshot == expected.FirstSnapshot && slices.Equal(alert.Rules, expected.Rules)
}

// isSameEvidence permits fewer holders and tenants, unless a counter sums them. The rule and the subject alone would
// not do: without an earlier release, the counter would be over its limit for another reason.
func isSameEvidence(evidence, expected api.Evidence) bool {
	if expected.Counter != nil {
		return reflect.DeepEqual(evidence, expected)
	}
	// Two tenants or holders show a conflict between them.
	return evidence.Rule == expected.Rule && evidence.Subject == expected.Subject &&
		min(len(evidence.Tenants), 2) == min(len(expected.Tenants), 2) && min(len(evidence.Holders), 2) == min(len(expected.Holders), 2) &&
		slices.Equal(evidence.Republishes, expected.Republishes) && reflect.DeepEqual(evidence.Uncertainty, expected.Uncertainty)
}

// reduce first removes all changes of an object together: removing only its release would leave a charge behind.
// Holders go before what they refer to, for the same reason.
func (m *minimizer) reduce() error {
	isReproduced, err := m.keepRelatedObjects(m.original.alerts[m.alertID])
	if err == nil && !isReproduced {
		isReproduced, err = m.tryCandidate(m.kept)
	}
	if err != nil {
		return err
	} else if !isReproduced {
		return errors.New("the alert depends on a gap or a source fault of the input, which a minimized recording cannot have")
	}
	for {
		previousCount := len(m.kept)
		for stage := range stageCount {
			if err := m.removeGroups(func(member *change) (int, bool) { return member.objectIndex, member.stage == stage }); err != nil {
				return err
			}
		}
		if err := m.removeGroups(func(member *change) (int, bool) { return member.index, true }); err != nil || len(m.kept) == previousCount {
			return err
		}
	}
}

// removeGroups is delta debugging: it tries to remove runs of groups, and halves their length down to one group.
// findGroup returns the group of a change, and whether it may be removed.
func (m *minimizer) removeGroups(findGroup func(*change) (group int, isRemovable bool)) error {
	var groups []int
	for _, member := range m.kept {
		if group, isRemovable := findGroup(member); isRemovable {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	for runLength := len(groups); runLength > 0; runLength /= 2 {
		var neededGroups []int
		for run := range slices.Chunk(groups, runLength) {
			candidate := slices.DeleteFunc(slices.Clone(m.kept), func(member *change) bool {
				group, isRemovable := findGroup(member)
				return isRemovable && run[0] <= group && group <= run[len(run)-1]
			})
			if isReproduced, err := m.tryCandidate(candidate); err != nil {
				return err
			} else if !isReproduced {
				neededGroups = append(neededGroups, run...)
			}
		}
		groups = neededGroups
	}
	return nil
}
