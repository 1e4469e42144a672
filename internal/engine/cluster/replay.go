package cluster

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// listReplayedWindows returns the range from the first to the last replayed action of work, if it has any.
func listReplayedWindows(work *Work) ([]api.VersionRange, error) {
	actions := work.Actions
	if assembled := work.Assembled; assembled != nil && !assembled.IsSnapshot {
		first, err := assembled.ReadPart(0)
		if err != nil {
			return nil, err
		}
		actions = []*action.Action{first}
	}
	first := slices.IndexFunc(actions, func(evaluated *action.Action) bool { return evaluated.Replayed })
	if first < 0 {
		return nil, nil
	}
	last := len(actions) - 1
	for !actions[last].Replayed {
		last--
	}
	return []api.VersionRange{{From: actions[first].Version, To: actions[last].Version}}, nil
}
