package load

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// source gives one cluster's actions their commit times and passes them through the delivery stage. Its offsets
// are virtual times since start.
type source struct {
	cluster *simulator.Cluster
	options *Options
	start   int64
	random  *rand.Rand
	// nextOffset is when the next action commits, in nanoseconds.
	nextOffset float64
	delivery   *simulator.Delivery
	arrivals   []action.Action
}

// visitor receives an action, which is valid only during the call.
type visitor func(*action.Action)

func newSource(cluster *simulator.Cluster, options *Options, start time.Time) *source {
	seed := cluster.DeriveSeed() + uint64(cluster.LastVersion())
	s := &source{
		cluster: cluster, options: options, start: start.UnixNano(),
		random: rand.New(rand.NewPCG(seed, 0)), delivery: simulator.NewDelivery(options.Delivery, seed),
	}
	s.scheduleNextCommit()
	return s
}

func (s *source) scheduleNextCommit() {
	s.nextOffset += s.random.ExpFloat64() * float64(time.Second) / (s.options.Rate * s.cluster.Weight)
}

// visitInitialState visits at most maxCount further actions of the initial state, in order.
func (s *source) visitInitialState(maxCount int, visit visitor) {
	var commit simulator.Commit
	for count := 0; count < maxCount && !s.cluster.IsPopulated(); count++ {
		commit = s.cluster.Next(s.start)
		visit(&commit.Action)
	}
}

// visitUntil commits the actions that are due by offset, and visits those that have arrived by then.
func (s *source) visitUntil(offset time.Duration, visit visitor) {
	var commit simulator.Commit
	for ; time.Duration(s.nextOffset) <= offset; s.scheduleNextCommit() {
		commit = s.cluster.Next(s.start + int64(s.nextOffset))
		if s.options.Delivery == (simulator.DeliveryOptions{}) {
			visit(&commit.Action)
		} else {
			s.delivery.Add(int64(s.nextOffset), commit.Action)
		}
	}
	s.visitArrivals(offset, visit)
}

func (s *source) visitArrivals(offset time.Duration, visit visitor) {
	s.arrivals = s.delivery.TakeDue(int64(offset), s.arrivals[:0])
	for index := range s.arrivals {
		visit(&s.arrivals[index])
	}
}

// visitRemainder visits the actions that are in flight, and those without which some would get no verdict.
func (s *source) visitRemainder(visit visitor) {
	for !s.cluster.CanStop() {
		s.visitUntil(time.Duration(s.nextOffset), visit)
	}
	s.visitArrivals(math.MaxInt64, visit)
}
