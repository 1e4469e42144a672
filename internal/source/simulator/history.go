package simulator

import (
	"encoding/binary"
	"iter"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Expectation is the expected verdict of the action at Version.
type Expectation struct {
	Version int64
	Outcome api.Outcome
	Rules   []api.Rule
}

// history holds a cluster's expected verdicts in about one byte for each safe action.
type history struct {
	// versionDeltas is a sequence of varints.
	versionDeltas []byte
	lastVersion   int64
	notSafe       []Expectation
}

func (h *history) record(commit *Commit) {
	version := commit.Action.Version
	if version == h.lastVersion { // a further part of a snapshot
		return
	}
	h.versionDeltas = binary.AppendUvarint(h.versionDeltas, uint64(version-h.lastVersion))
	h.lastVersion = version
	if commit.Outcome != api.OutcomeSafe {
		h.notSafe = append(h.notSafe, Expectation{version, commit.Outcome, commit.Rules})
	}
}

// Expectations iterates in version order over the actions that Next has returned, without allocating.
func (c *Cluster) Expectations() iter.Seq[Expectation] {
	return func(yield func(Expectation) bool) {
		version, notSafe := int64(0), c.history.notSafe
		for deltas := c.history.versionDeltas; len(deltas) > 0; {
			delta, size := binary.Uvarint(deltas)
			version, deltas = version+int64(delta), deltas[size:]
			next := Expectation{Version: version, Outcome: api.OutcomeSafe}
			if len(notSafe) > 0 && notSafe[0].Version == version {
				next, notSafe = notSafe[0], notSafe[1:]
			}
			if !yield(next) {
				return
			}
		}
	}
}

// ExpectedVerdicts is Expectations in the form of GET /v1/verdicts.
func (c *Cluster) ExpectedVerdicts() iter.Seq[api.Verdict] {
	return func(yield func(api.Verdict) bool) {
		for next := range c.Expectations() {
			if !yield(api.Verdict{ID: action.FormatID(c.Name, next.Version), Verdict: next.Outcome, Rules: next.Rules}) {
				return
			}
		}
	}
}
