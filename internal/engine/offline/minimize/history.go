package minimize

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// The stages order the removal of objects, so that one goes before those that it refers to.
const (
	stagePod = iota
	stageHolder
	stageDefinition
	stageNamespace
	stageCount
)

// history has the actions that a ledger has applied, in that order.
type history struct {
	// actions has the parts of each action.
	actions [][]*action.Action
}

// change is the unit of removal: a plain action, a body inside a snapshot or transaction, or the header of one of those.
// A header keeps an action whose bodies are all removed, since an empty snapshot deletes everything.
type change struct {
	index       int
	actionIndex int
	// bodies is empty for a header. It has several elements only for a pool with continued bodies.
	bodies []partBody
	// objectIndex is equal for all changes of one object.
	objectIndex int
	stage       int
	// objectName is empty for a header or a put_coverage.
	objectName string
}

type partBody struct {
	part int
	body action.Body
}

// addWork copies the actions, whose memory the cluster reuses.
func (h *history) addWork(work *cluster.Work) error {
	for _, applied := range work.Actions {
		h.actions = append(h.actions, []*action.Action{applied.Clone()})
	}
	if work.Assembled == nil {
		return nil
	}
	parts := make([]*action.Action, work.Assembled.PartCount)
	for index := range parts {
		part, err := work.Assembled.ReadPart(index)
		if err != nil {
			return err
		}
		parts[index] = part.Clone()
	}
	h.actions = append(h.actions, parts)
	return nil
}

func (h *history) truncateAfter(epochName string, version int64) {
	h.actions = h.actions[:1+slices.IndexFunc(h.actions, func(parts []*action.Action) bool {
		return parts[0].Version == version && parts[0].Cluster == epochName
	})]
}

// getInnerBodies reports whether body is a snapshot or a transaction, and returns its bodies.
func getInnerBodies(body action.Body) ([]action.Body, bool) {
	switch body := body.(type) {
	case *action.Snapshot:
		return body.Objects, true
	case *action.Transaction:
		return body.Changes, true
	default:
		return nil, false
	}
}

func identifyObject(body action.Body) (key action.Key, stage int) {
	if rejection, isRejection := body.(*action.Reject); isRejection {
		return action.Key{Kind: action.KindBind, Name: rejection.Pod}, stagePod
	}
	switch key = action.GetKey(body); key.Kind {
	case action.KindBind:
		return key, stagePod
	case action.KindAllocate, action.KindPutCharges:
		return key, stageHolder
	case action.KindPutNamespace:
		return key, stageNamespace
	default:
		return key, stageDefinition
	}
}

func (h *history) listChanges() (changes []*change) {
	objectIndexes := map[action.Key]int{}
	addBody := func(actionIndex, part int, body action.Body) {
		if pool, isPool := body.(*action.PutPool); isPool && pool.Continued && len(changes) > 0 {
			last := changes[len(changes)-1]
			last.bodies = append(last.bodies, partBody{part, body})
			return
		}
		key, stage := identifyObject(body)
		if _, isKnown := objectIndexes[key]; !isKnown {
			objectIndexes[key] = len(changes)
		}
		changes = append(changes, &change{len(changes), actionIndex, []partBody{{part, body}}, objectIndexes[key], stage, getObjectName(key)})
	}
	for actionIndex, parts := range h.actions {
		if _, isCompound := getInnerBodies(parts[0].Body); !isCompound {
			addBody(actionIndex, 0, parts[0].Body)
			continue
		}
		// An empty transaction has no effect, so it needs no header.
		if parts[0].IsSnapshot() {
			changes = append(changes, &change{index: len(changes), actionIndex: actionIndex, objectIndex: len(changes), stage: stageDefinition})
		}
		for part, next := range parts {
			bodies, _ := getInnerBodies(next.Body)
			for _, body := range bodies {
				addBody(actionIndex, part, body)
			}
		}
	}
	return changes
}

// buildActions returns the actions that have any of changes, linked without a gap.
func (h *history) buildActions(changes []*change) []action.Action {
	actions := make([]action.Action, 0, min(len(changes), len(h.actions)))
	for len(changes) > 0 {
		parts, changeCount := h.actions[changes[0].actionIndex], 1
		for changeCount < len(changes) && changes[changeCount].actionIndex == changes[0].actionIndex {
			changeCount++
		}
		var previousVersion int64
		if last := len(actions) - 1; last >= 0 && actions[last].Cluster == parts[0].Cluster {
			previousVersion = actions[last].Version
		}
		start := len(actions)
		actions = appendParts(actions, parts, changes[:changeCount])
		for index := range actions[start:] {
			actions[start+index].PrevVersion = previousVersion
		}
		changes = changes[changeCount:]
	}
	return actions
}

// appendParts appends the action with only the bodies of changes. It drops the parts that then state nothing.
func appendParts(actions []action.Action, parts []*action.Action, changes []*change) []action.Action {
	if _, isCompound := getInnerBodies(parts[0].Body); !isCompound {
		return append(actions, *parts[0])
	}
	bodies := make([][]action.Body, len(parts))
	for _, kept := range changes {
		for _, member := range kept.bodies {
			bodies[member.part] = append(bodies[member.part], member.body)
		}
	}
	var keptParts []int
	for part, original := range parts {
		snapshot, isSnapshot := original.Body.(*action.Snapshot)
		// Part 0 has the time and the actor.
		if part == 0 || len(bodies[part]) > 0 || isSnapshot && len(snapshot.Coverage)+len(snapshot.OmittedSources) > 0 {
			keptParts = append(keptParts, part)
		}
	}
	for index, part := range keptParts {
		next := *parts[part]
		if original, isSnapshot := next.Body.(*action.Snapshot); isSnapshot {
			snapshot := *original
			snapshot.Part, snapshot.Parts, snapshot.Objects, snapshot.Upload = index, len(keptParts), bodies[part], ""
			next.Body = &snapshot
		} else {
			next.Body = &action.Transaction{Part: index, Parts: len(keptParts), Changes: bodies[part]}
		}
		actions = append(actions, next)
	}
	return actions
}

func measureSize(changes []*change) (size Size) {
	for index, counted := range changes {
		if index == 0 || changes[index-1].actionIndex != counted.actionIndex {
			size.ActionCount++
		}
		size.ChangeCount += min(len(counted.bodies), 1)
	}
	return size
}
