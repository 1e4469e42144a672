package check

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

const undecidedRuleMessage = "its violation is ignored, but the input does not decide a further rule"

// Filter excludes violations from the result. It never excludes anything that is unchecked.
type Filter struct {
	// IgnoreInitial excludes the violations of the snapshot that attached a cluster.
	IgnoreInitial bool
	// Actors, unless it is empty, excludes the violations that are known to come from other actors alone.
	Actors []string
}

// explainExclusion returns "" if alert counts.
func (f *Filter) explainExclusion(alert *api.Alert) string {
	if f.IgnoreInitial && alert.FirstSnapshot {
		return "first snapshot"
	}
	// A snapshot's actor did not make the changes in it, and omitted evidence can have a republish by any actor.
	if len(f.Actors) == 0 || alert.Kind == action.KindSnapshot.String() || alert.OmittedEvidenceCount > 0 || !f.isOtherActor(alert.Actor) {
		return ""
	}
	for _, evidence := range alert.Evidence {
		if slices.ContainsFunc(evidence.Republishes, func(republish api.Republish) bool { return !f.isOtherActor(republish.Actor) }) {
			return ""
		}
	}
	return "another actor"
}

func (f *Filter) isOtherActor(actor string) bool {
	return actor != "" && !slices.Contains(f.Actors, actor)
}

// recordActors may be called concurrently.
func (c *checker) recordActors(actions []action.Action) {
	for _, actor := range c.Filter.Actors {
		if slices.ContainsFunc(actions, func(read action.Action) bool { return read.Actor == actor && !read.IsHeartbeat() }) {
			c.seenActors.Store(actor, true)
		}
	}
}

func (c *checker) buildLedgerOptions(report *Report) ledger.Options {
	return ledger.Options{Shards: c.Shards, ReportUncheckedAlert: func(cluster string, version int64) {
		report.uncheckedAlerts.Store(action.FormatID(cluster, version), true)
	}}
}

// applyFilter fails for an actor without actions: a misspelled name would otherwise exclude every violation.
func (c *checker) applyFilter(report *Report) error {
	for _, actor := range c.Filter.Actors {
		if _, isSeen := c.seenActors.Load(actor); !isSeen || actor == "" {
			return fmt.Errorf("no action of the input has the actor %q", actor)
		}
	}
	for _, cluster := range report.clusters {
		for index := range cluster.verdicts {
			listed := &cluster.verdicts[index]
			if listed.alert == nil {
				continue
			}
			if listed.ignoreReason = c.Filter.explainExclusion(listed.alert); listed.ignoreReason == "" {
				continue
			}
			listed.alert, listed.ignoredAlert = nil, listed.alert
			report.ViolationCount--
			if _, listed.isUnchecked = report.uncheckedAlerts.Load(listed.ignoredAlert.ID); listed.isUnchecked {
				report.UncheckedCount++
			} else {
				report.IgnoredCount++
			}
		}
	}
	return nil
}
