package recoverymodel

import (
	"math/rand/v2"
	"slices"
)

type result struct {
	verdict verdict
	// count is the number of distinct states, or of random runs.
	count int
	trace []action
}

// isReported is false for two leaders in a term if the experiment searches for the lost entry that follows.
func (m *model) isReported() bool {
	return m.verdict != pass && (m.verdict != twoLeaders || m.expected != dataLoss)
}

// step is the end of a path from the initial state.
type step struct {
	previous *step
	action   *action
}

func (s *step) listActions() (trace []action) {
	for ; s != nil; s = s.previous {
		trace = append(trace, *s.action)
	}
	slices.Reverse(trace)
	return trace
}

// searchExhaustively visits every reachable state in breadth-first order. States are compared by 64-bit hashes.
func (e *experiment) searchExhaustively() result {
	type item struct {
		state
		path *step
	}
	actions, visited := e.listActions(), map[uint64]struct{}{}
	for queue := []*item{{state: e.makeInitialModel().state}}; len(queue) > 0; queue = queue[1:] {
		parent, path := model{experiment: e, state: queue[0].state}, queue[0].path
		queue[0] = nil
		for index := range actions {
			if !parent.isEnabled(actions[index]) {
				continue
			}
			m := parent
			m.applyAction(actions[index])
			if m.state == parent.state {
				continue
			}
			fingerprint := m.computeFingerprint(e.nodeCount)
			if _, isVisited := visited[fingerprint]; isVisited {
				continue
			}
			visited[fingerprint] = struct{}{}
			if m.verdict == pass && e.checksProgress && !m.canProgress() {
				m.verdict = stall
			}
			extended := &step{path, &actions[index]}
			if m.isReported() {
				return result{m.verdict, len(visited), extended.listActions()}
			}
			if m.verdict == pass {
				queue = append(queue, &item{m.state, extended})
			}
		}
	}
	return result{count: len(visited)}
}

func (e *experiment) searchRandomly() result {
	actions := e.listActions()
	for seed := 1; seed <= e.runCount; seed++ {
		r := randomRun{model: e.makeInitialModel(), random: rand.New(rand.NewPCG(uint64(seed), 0)), actions: actions}
		if r.runEpisodes(); r.isReported() {
			return result{r.verdict, seed, e.shrinkTrace(r.trace, r.verdict)}
		}
	}
	return result{count: e.runCount}
}

// shrinkTrace removes each action without which the trace still ends in expected.
func (e *experiment) shrinkTrace(trace []action, expected verdict) []action {
	for index := len(trace) - 1; index >= 0; index-- {
		m := e.makeInitialModel()
		var applied []action
		for position, a := range trace {
			if position != index && m.verdict == pass && m.isEnabled(a) {
				m.applyAction(a)
				applied = append(applied, a)
			}
		}
		if m.verdict == expected || expected == stall && m.verdict == pass && !m.canProgress() {
			trace, index = applied, len(applied)
		}
	}
	return trace
}
