package simulator

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator/truth"
)

// oracle gives the store's commits their expected verdicts. Like a checker, it never applies an unchecked action.
type oracle struct {
	model  *truth.Model
	input  []Commit
	output queue[Commit]
}

// maxPartSize bounds the objects plus devices in a snapshot part, which keeps it well below action.MaxLineBytes.
const maxPartSize = 4000

func newOracle() *oracle { return &oracle{model: truth.NewModel()} }

// evaluateInput moves input to output, and splits each snapshot into parts.
func (o *oracle) evaluateInput() {
	for _, commit := range o.input {
		if commit.Outcome != api.OutcomeUnchecked {
			commit.Outcome, commit.Rules = api.OutcomeSafe, o.model.Apply(&commit.Action)
		}
		if commit.Rules != nil {
			commit.Outcome = api.OutcomeViolation
		}
		snapshot, isSnapshot := commit.Action.Body.(*action.Snapshot)
		if !isSnapshot {
			o.output.push(commit)
			continue
		}
		parts := splitObjects(snapshot.Objects, min(maxPartSize, len(snapshot.Objects)/2))
		for index, part := range parts {
			commit.Action.Body = &action.Snapshot{Part: index, Parts: len(parts), Objects: part}
			o.output.push(commit)
		}
	}
}

func splitObjects(objects []action.Body, partSize int) [][]action.Body {
	var parts [][]action.Body
	start, size := 0, 0
	for index, body := range objects {
		if inventory, isPool := body.(*action.PutPool); isPool {
			size += len(inventory.Devices)
		}
		size++
		if size >= partSize || index == len(objects)-1 {
			parts = append(parts, objects[start:index+1])
			start, size = index+1, 0
		}
	}
	return parts
}
