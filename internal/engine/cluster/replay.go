package cluster

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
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

// listContinuedWindows returns the versions before work if that is a replayed snapshot. At the start of an epoch, its source
// states thereby that the preceding epoch has their commits.
func listContinuedWindows(work *Work) ([]api.VersionRange, error) {
	assembled := work.Assembled
	if assembled == nil || !assembled.IsSnapshot || assembled.Version == 1 || !feature.Version(work.Configure.FeatureVersion).Has(feature.LaterEpochPages) {
		return nil, nil
	}
	first, err := assembled.ReadPart(0)
	if err != nil || !first.Replayed {
		return nil, err
	}
	return []api.VersionRange{{From: 1, To: assembled.Version - 1}}, nil
}
