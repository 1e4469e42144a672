package recorder

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

const (
	// breachActionRate gives about three breaches a second.
	breachActionRate = 20
	// A breach is repaired after 1 to maxBreachAge further ones have begun, except one in unrepairedPeriod.
	maxBreachAge     = 16
	unrepairedPeriod = 10
)

// breachGenerator commits the actions of history.BreachCluster. Unlike the simulator, it knows when each condition ends.
type breachGenerator struct {
	breaches    []history.Breach
	planned     []simulator.Commit
	lastVersion int64
}

func (g *breachGenerator) IsPopulated() bool { return true }

// CanStop is false until every action that g.breaches refers to is committed.
func (g *breachGenerator) CanStop() bool { return len(g.planned) == 0 }

func (g *breachGenerator) Next(commitTime int64) simulator.Commit {
	if len(g.planned) == 0 {
		g.planBreach()
		g.planRepairs()
	}
	commit := g.planned[0]
	g.planned = g.planned[1:]
	commit.Action.Time = commitTime
	return commit
}

// planBreach over-commits a new node twice. The second violation must join the incident of the first.
func (g *breachGenerator) planBreach() {
	node := fmt.Sprintf("node-%d", len(g.breaches))
	bindPod := func(suffix string) action.Body {
		return &action.Bind{Pod: node + suffix, Namespace: "default", Node: node, Requests: action.Amounts{{Name: "cpu", Value: 6}}}
	}
	g.planAction(node, &action.PutNode{Name: node, Capacity: action.Amounts{{Name: "cpu", Value: 10}}})
	g.planAction(node, bindPod("-a"))
	g.planAction(node, bindPod("-b"), api.RuleNodeOvercommit)
	g.breaches = append(g.breaches, history.Breach{Node: node, Version: g.lastVersion})
	g.planAction(node, bindPod("-c"), api.RuleNodeOvercommit)
}

// planRepairs removes one pod of a breach at once, which leaves it active, and the other when it has reached its age.
func (g *breachGenerator) planRepairs() {
	newest := len(g.breaches) - 1
	g.planAction(g.breaches[newest].Node, &action.Unbind{Pod: g.breaches[newest].Node + "-b"})
	for index := max(0, newest-maxBreachAge); index < newest; index++ {
		if breach := &g.breaches[index]; index%unrepairedPeriod != 0 && newest-index == 1+index%maxBreachAge {
			g.planAction(breach.Node, &action.Unbind{Pod: breach.Node + "-c"})
			breach.RepairVersion = g.lastVersion
		}
	}
}

// planAction gives each node an actor of its own, so that no breach joins a storm.
func (g *breachGenerator) planAction(node string, body action.Body, rules ...api.Rule) {
	g.lastVersion++
	commit := simulator.Commit{Outcome: api.OutcomeSafe, Rules: slices.Clone(rules), Action: action.Action{
		Cluster: history.BreachCluster, Version: g.lastVersion, PrevVersion: g.lastVersion - 1, Actor: "scheduler-of-" + node, Body: body,
	}}
	if len(rules) > 0 {
		commit.Outcome = api.OutcomeViolation
	}
	g.planned = append(g.planned, commit)
}
