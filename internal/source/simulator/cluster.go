package simulator

import (
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Commit is an action with its expected verdict. Every part of a snapshot carries the verdict of the whole.
type Commit struct {
	Action  action.Action
	Outcome api.Outcome
	// Rules is sorted, and nil unless Outcome is a violation.
	Rules []api.Rule
}

// Verdict returns the expected line of GET /v1/verdicts.
func (c *Commit) Verdict() api.Verdict {
	return api.Verdict{ID: c.Action.ID(), Verdict: c.Outcome, Rules: c.Rules}
}

// Cluster is one simulated cluster.
type Cluster struct {
	Name string
	// Weight is the cluster's fraction of the fleet's nodes and traffic.
	Weight float64
	// HasRelease reports whether Config.Release runs in this cluster.
	HasRelease bool

	config   *Config
	random   *random
	bugs     map[Bug]*poissonProcess
	store    *store
	oracle   *oracle
	topology *topology
	history  history

	// tasks run once in each step.
	tasks      []func()
	podWatches [podEventKindCount][]*watch[podEvent]
	// timer runs a function after a delay that lets every controller observe and act on what precedes it.
	timer              *watch[func()]
	step               int
	isSteady           bool
	lastInitialVersion int64
	steadyActionCount  int
	isAwaitingPart     bool
}

// Lags, as multiples of Config.WatchLag.
const (
	claimControllerLag    = 1
	workloadControllerLag = 1
	allocatorLag          = 2
	schedulerLag          = 2
	kubeletLag            = 3
	timerLag              = 12
)

const (
	minParallelNodeCount = 500
	parallelBatchSize    = 2048
)

// maxEventsPerStep bounds a task whose actions make further events of its own due.
const maxEventsPerStep = 64

// Next returns the cluster's next commit, in version order. commitTime is in Unix nanoseconds.
func (c *Cluster) Next(commitTime int64) Commit {
	if c.store == nil {
		c.startControllers()
	}
	for c.oracle.output.isEmpty() {
		c.advancePipeline()
	}
	commit := c.oracle.output.pop()
	commit.Action.Time = commitTime
	snapshot, isSnapshot := commit.Action.Body.(*action.Snapshot)
	c.isAwaitingPart = commit.Outcome == api.OutcomeUnchecked || isSnapshot && snapshot.Part < snapshot.Parts-1
	c.history.record(&commit)
	return commit
}

// advancePipeline evaluates one batch of commits while the controllers produce the next. The two stages share no
// mutable state, so a large cluster runs them in parallel.
func (c *Cluster) advancePipeline() {
	c.oracle.input, c.store.output = c.store.output, c.oracle.input[:0]
	if len(c.topology.nodes) < minParallelNodeCount {
		c.oracle.evaluateInput()
		c.runControllers(len(c.topology.nodes)) // A batch keeps each stage in the CPU cache.
		return
	}
	var evaluation sync.WaitGroup
	evaluation.Go(c.oracle.evaluateInput)
	c.runControllers(parallelBatchSize)
	evaluation.Wait()
}

func (c *Cluster) runControllers(minCommitCount int) {
	for len(c.store.output) < minCommitCount {
		c.step++
		for _, task := range c.tasks {
			task()
		}
	}
}

// RequestSnapshot makes Next return a snapshot, after the commits that are generated already. Next must have been called.
func (c *Cluster) RequestSnapshot() { c.store.sendSnapshot() }

// DiscardState frees the controllers and objects, and keeps the expected verdicts. Next must not be called afterwards.
func (c *Cluster) DiscardState() {
	c.store, c.oracle, c.topology, c.tasks, c.timer = new(store), nil, nil, nil, nil
	clear(c.podWatches[:])
}

// IsPopulated reports whether Next has returned the actions that create the initial state, which are all safe.
func (c *Cluster) IsPopulated() bool { return c.isSteady && c.LastVersion() >= c.lastInitialVersion }

// CanStop reports whether every action so far gets its verdict without a further one. It is false from a lost
// action until the last part of the next snapshot.
func (c *Cluster) CanStop() bool { return !c.isAwaitingPart }

// LastVersion returns the version of the newest action that Next has returned, or 0.
func (c *Cluster) LastVersion() int64 { return c.history.lastVersion }

// Heartbeat returns a heartbeat that announces LastVersion.
func (c *Cluster) Heartbeat() action.Action {
	return action.Action{Cluster: c.Name, Version: c.LastVersion(), Body: &action.Heartbeat{}}
}

// DeriveSeed returns a seed that depends only on the fleet's seed and the cluster's name.
func (c *Cluster) DeriveSeed() uint64 { return newRandom(c.config.Seed, "seed/"+c.Name).Uint64() }

func (c *Cluster) startControllers() {
	c.random = newRandom(c.config.Seed, c.Name)
	c.bugs = make(map[Bug]*poissonProcess, len(c.config.Bugs))
	for _, bug := range Bugs {
		if rate := c.config.Bugs[bug]; rate > 0 && !slices.Contains(gpuJobBugs, bug) {
			c.bugs[bug] = c.newPoissonProcess(rate)
		}
	}
	c.timer = newWatch(c, timerLag, func(run func()) { run() })
	c.store, c.oracle = newStore(c), newOracle()
	c.topology = newTopology(c)
	startKubelets(c, startScheduler(c))
	startDrivers(c, startAllocator(c))
	startClaimController(c)
	if c.config.GPUJobRate > 0 {
		startGPUJobs(c)
		startRenamingDrivers(c)
	}
	startTenantOperator(c, startWorkloadController(c))
}

// runAtRate calls run a mean of rate times per action.
func (c *Cluster) runAtRate(rate float64, run func()) {
	if rate == 0 {
		return
	}
	process := c.newPoissonProcess(rate)
	c.tasks = append(c.tasks, func() {
		for count := 0; count < maxEventsPerStep && c.isDue(process); count++ {
			run()
		}
	})
}
