// Command opa times Plimsoll's ledger and embedded OPA alternately, on one core and one simulated trace, and compares
// their over-commit verdicts with the ground truth. It is a module of its own so that Plimsoll does not depend on OPA.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const batchSize = 256

// answers holds the over-commit rule that each version breaks. No action of the trace can break both.
type answers map[int64]api.Rule

func (a answers) addRules(version int64, rules []api.Rule) {
	for _, rule := range rules {
		if rule == api.RuleNodeOvercommit || rule == api.RuleCounterOvercommit {
			a[version] = rule
		}
	}
}

type engine interface {
	// prepareBatch converts actions to the engine's input, which is not timed, and returns their evaluation.
	prepareBatch(actions []*action.Action) (evaluate func(answers) error, err error)
}

// ledgerEngine evaluates every rule and builds the evidence of each alert.
type ledgerEngine struct{ *ledger.Ledger }

func newLedgerEngine() (engine, error) {
	return ledgerEngine{ledger.New("bench", ledger.Options{})}, nil
}

func (e ledgerEngine) prepareBatch(actions []*action.Action) (func(answers) error, error) {
	return func(found answers) error {
		for _, alert := range e.Apply(actions, time.Time{}).Alerts {
			found.addRules(alert.Version, alert.Rules)
		}
		return nil
	}, nil
}

type trace struct {
	initial, timed []*action.Action
	expected       answers
}

// generateTrace simulates one cluster of the reference fleet's mean size.
func generateTrace(seed uint64, timedCount int) (*trace, error) {
	config, err := simulator.NewConfig(simulator.PresetReference)
	if err != nil {
		return nil, err
	}
	config.Seed, config.Scale, config.Bugs = seed, 1/float64(config.ClusterCount), simulator.NewBugRates(0.0002)
	delete(config.Bugs, simulator.BugAbruptRestart) // the policy does not implement pending entries
	fleet, err := simulator.NewFleet(config)
	if err != nil {
		return nil, err
	}
	t := &trace{expected: answers{}}
	for len(t.timed) < timedCount {
		commit := fleet.Next(0)
		t.expected.addRules(commit.Action.Version, commit.Rules)
		if fleet.Clusters[0].IsPopulated() {
			t.timed = append(t.timed, &commit.Action)
		} else {
			t.initial = append(t.initial, &commit.Action)
		}
	}
	return t, nil
}

// timeEngine returns the time that a new engine takes for t.timed, or an error if one of its answers is wrong.
func (t *trace) timeEngine(newEngine func() (engine, error)) (elapsed time.Duration, err error) {
	subject, err := newEngine()
	if err != nil {
		return 0, err
	}
	found := answers{}
	for _, actions := range [][]*action.Action{t.initial, t.timed} {
		runtime.GC()
		elapsed = 0
		for batch := range slices.Chunk(actions, batchSize) {
			evaluate, err := subject.prepareBatch(batch)
			if err != nil {
				return 0, err
			}
			start := time.Now()
			if err := evaluate(found); err != nil {
				return 0, err
			}
			elapsed += time.Since(start)
		}
	}
	if !maps.Equal(found, t.expected) {
		return 0, fmt.Errorf("its %d over-commits differ from the %d expected", len(found), len(t.expected))
	}
	return elapsed, nil
}

func main() {
	seed := flag.Uint64("seed", 1, "seed of the trace")
	timedCount := flag.Int("actions", 200_000, "number of timed actions")
	roundCount := flag.Int("rounds", 3, "number of runs of each engine")
	flag.Parse()
	t, err := generateTrace(*seed, *timedCount)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d initial actions, %d timed actions, %d over-commits\n", len(t.initial), len(t.timed), len(t.expected))
	runtime.GOMAXPROCS(1)
	printTiming := func(name string, newEngine func() (engine, error)) {
		elapsed, err := t.timeEngine(newEngine)
		if err != nil {
			log.Fatalf("%s: %v", name, err)
		}
		rate := float64(len(t.timed)) / elapsed.Seconds()
		fmt.Printf("%-8s %9.0f actions/s %8.2f us/action, all answers match\n", name, rate, 1e6/rate)
	}
	for range *roundCount {
		printTiming("Plimsoll", newLedgerEngine)
		printTiming("OPA", newOPAEngine)
	}
}
