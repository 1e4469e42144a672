package simulation

import (
	"slices"
	"sort"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	maxBatchInterval = 120 * time.Millisecond
	maxBatchActions  = 12
	// hedgeDelay is how long the source waits for an acknowledgement before it also sends to the next node.
	hedgeDelay = 250 * time.Millisecond
)

// source plays the fleet's agents. It resends an acknowledged action only once that has a verdict, so a lost one stays without.
type source struct {
	cell      *cell
	fleet     *simulator.Fleet
	delivery  *simulator.Delivery
	histories map[string]*history
	// pendingCount counts the batches of actions that no node has acknowledged yet.
	pendingCount int
	isStopping   bool
	// acknowledged has the batches of actions that a node has acknowledged.
	acknowledged [][]action.Action
	// newRequest does what the HTTP handler does with batch.
	newRequest func(batch []action.Action) *ingest.Request
}

// history is what happened in one cluster.
type history struct {
	*simulator.Cluster
	// commits is in version order.
	commits []commit
	// acknowledgements records each rise of the highest version that was acknowledged, as an action or a heartbeat.
	acknowledgements []acknowledgement
}

type commit struct {
	version  int64
	time     time.Duration
	expected api.Verdict
}

type acknowledgement struct {
	version int64
	time    time.Duration
}

func newSource(c *cell) *source { return newSourceWith(c, func(*simulator.Config) {}) }

func newSourceWith(c *cell, editConfig func(*simulator.Config)) *source {
	seed := c.random.Uint64()
	config, err := simulator.NewConfig([]simulator.Preset{simulator.PresetTiny, simulator.PresetTinyGPUCloud}[seed%2])
	require.NoError(c.t, err)
	config.Seed, config.SnapshotRate = seed, 0.001
	config.LossRate = simulated.Pick(c.random, []float64{0, 0.002})
	editConfig(&config)
	fleet, err := simulator.NewFleet(config)
	require.NoError(c.t, err)
	options := simulator.DeliveryOptions{Jitter: 20 * time.Millisecond, DuplicateRate: 0.05}
	s := &source{cell: c, fleet: fleet, delivery: simulator.NewDelivery(options, config.Seed), histories: map[string]*history{}}
	s.newRequest = ingest.NewRequest
	for _, cluster := range fleet.Clusters {
		s.histories[cluster.Name] = &history{Cluster: cluster, acknowledgements: []acknowledgement{{}}}
	}
	return s
}

func (s *source) start() {
	s.sendActions()
	s.sendHeartbeats()
	s.resendOldBatch()
}

func (s *source) isDrained() bool {
	return s.pendingCount == 0 && s.delivery.Len() == 0 &&
		!slices.ContainsFunc(s.fleet.Clusters, func(cluster *simulator.Cluster) bool { return !cluster.CanStop() })
}

func (s *source) sendActions() {
	s.commitActions(1 + s.cell.random.IntN(maxBatchActions))
	s.cell.world.Schedule(simulated.DrawDuration(s.cell.random, 0, maxBatchInterval), s.sendActions)
}

// commitActions generates up to actionCount actions, and sends all that are due as one batch.
func (s *source) commitActions(actionCount int) {
	world, random := s.cell.world, s.cell.random
	now := simulated.Epoch.Add(world.GetElapsed()).UnixNano()
	for range actionCount {
		if cluster := simulated.Pick(random, s.fleet.Clusters); !s.isStopping || !cluster.CanStop() {
			next := cluster.Next(now)
			s.histories[cluster.Name].addCommit(commit{version: next.Action.Version, time: world.GetElapsed(), expected: next.Verdict()})
			s.delivery.Add(now, next.Action)
		}
	}
	// About half of the new actions are due, and the others are overtaken.
	if batch := s.delivery.TakeDue(now+int64(10*time.Millisecond), nil); len(batch) > 0 {
		s.pendingCount++
		s.sendBatch(batch, func() {
			s.pendingCount--
			s.acknowledged = append(s.acknowledged, batch)
		})
	}
}

// resendOldBatch makes the nodes read old digests, which one that has just caught up may lack.
func (s *source) resendOldBatch() {
	c := s.cell
	if s.isStopping {
		return
	}
	c.world.Schedule(simulated.DrawDuration(c.random, 0, time.Second), s.resendOldBatch)
	if len(s.acknowledged) == 0 {
		return
	}
	batch, receiver := simulated.Pick(c.random, s.acknowledged), c.processes[simulated.Pick(c.random, c.GetMembers())]
	if !slices.ContainsFunc(batch, func(sent action.Action) bool { return sent.Version > receiver.checkedVersions[sent.Cluster] }) {
		receiver.node.SubmitAsync(s.newRequest(batch), func(error) {})
	}
}

func (s *source) sendHeartbeats() {
	var batch []action.Action
	for _, cluster := range s.fleet.Clusters {
		batch = append(batch, cluster.Heartbeat())
	}
	s.sendBatch(batch, func() { s.cell.world.Schedule(time.Second, s.sendHeartbeats) })
}

// sendBatch sends batch to one member after another until one of them acknowledges it.
func (s *source) sendBatch(batch []action.Action, done func()) {
	submit := func(receiver *node.Node, done func(error)) { receiver.SubmitAsync(s.newRequest(batch), done) }
	s.cell.sendUntilDone(submit, isSuccess, func(error) {
		for _, sent := range batch {
			s.histories[sent.Cluster].addAcknowledgement(sent.Version, s.cell.world.GetElapsed())
		}
		done()
	})
}

// addCommit ignores the further parts of a snapshot.
func (h *history) addCommit(next commit) {
	if len(h.commits) == 0 || h.commits[len(h.commits)-1].version < next.version {
		h.commits = append(h.commits, next)
	}
}

func (h *history) addAcknowledgement(version int64, now time.Duration) {
	if version > h.acknowledgements[len(h.acknowledgements)-1].version {
		h.acknowledgements = append(h.acknowledgements, acknowledgement{version: version, time: now})
	}
}

// getAcknowledgedVersion returns the highest version that was acknowledged before deadline.
func (h *history) getAcknowledgedVersion(deadline time.Duration) int64 {
	count := sort.Search(len(h.acknowledgements), func(i int) bool { return h.acknowledgements[i].time >= deadline })
	return h.acknowledgements[max(count-1, 0)].version
}

// getCommits returns the commits with versions from first to last inclusive.
func (h *history) getCommits(first, last int64) []commit {
	start := sort.Search(len(h.commits), func(i int) bool { return h.commits[i].version >= first })
	end := sort.Search(len(h.commits), func(i int) bool { return h.commits[i].version > last })
	return h.commits[start:end]
}
