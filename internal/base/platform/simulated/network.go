package simulated

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// NetworkConditions describes every link. Rates are probabilities per message.
type NetworkConditions struct {
	MinDelay, MaxDelay      time.Duration
	LossRate, DuplicateRate float64
	// A message is held back with ReorderRate, for up to ReorderDelay. The others keep the order of their lane.
	ReorderRate  float64
	ReorderDelay time.Duration
	// A message is retransmitted with RetransmissionRate, as by TCP. It and the later ones of its lane wait for RetransmissionDelay,
	// which doubles with each further loss.
	RetransmissionRate  float64
	RetransmissionDelay time.Duration
	// EntryQueueDelay is a further delay on platform.LaneEntries, as behind a backlog.
	EntryQueueDelay time.Duration
	// CongestedMachine, unless it is empty, is the only sender with EntryQueueDelay.
	CongestedMachine string
	// IsDropped, unless it is nil, selects further messages to lose.
	IsDropped func(from, to string, lane platform.Lane, byteCount int) bool
	// The messages from and to SlowMachine have a further delay of SlowMachineDelay.
	SlowMachine      string
	SlowMachineDelay time.Duration
}

// ReliableNetwork resembles a healthy data centre network.
var ReliableNetwork = NetworkConditions{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond}

type linkKey struct{ from, to string }

// link is one direction between two machines.
type link struct {
	random *rand.Rand
	// blockCount lets partitions overlap.
	blockCount  int
	lastArrival [platform.LaneCount]time.Duration
}

func (w *World) getLink(from, to string) *link {
	key := linkKey{from, to}
	if w.links[key] == nil {
		w.links[key] = &link{random: w.NewRandom()}
	}
	return w.links[key]
}

// Block drops the messages from each of senders to each of recipients, until the returned function is called.
func (w *World) Block(senders, recipients []string) (unblock func()) {
	addBlocks := func(count int) {
		for _, from := range senders {
			for _, to := range recipients {
				w.getLink(from, to).blockCount += count
			}
		}
	}
	addBlocks(1)
	return func() { addBlocks(-1) }
}

// Partition blocks both directions between two sides, until the returned function is called.
func (w *World) Partition(side, otherSide []string) (heal func()) {
	unblockOutgoing, unblockIncoming := w.Block(side, otherSide), w.Block(otherSide, side)
	return func() {
		unblockOutgoing()
		unblockIncoming()
	}
}

// endpoint implements platform.Network for one process.
type endpoint struct {
	process   *process
	handlers  [platform.LaneCount]func(peer string, message []byte)
	addresses map[string]string
	cellID    uint64
}

func (e *endpoint) Handle(lane platform.Lane, handler func(string, []byte)) {
	e.handlers[lane] = handler
}
func (e *endpoint) SetPeers(addresses map[string]string) { e.addresses = maps.Clone(addresses) }
func (e *endpoint) SetCellID(cellID uint64)              { e.cellID = cellID }

func (e *endpoint) Send(peer string, lane platform.Lane, message []byte) {
	if len(message) > platform.MaxMessageBytes {
		panic(fmt.Sprintf("message of %d bytes on lane %d exceeds MaxMessageBytes", len(message), lane))
	}
	if lane == platform.LaneCheckpoint {
		message = slices.Clone(message)
	}
	e.process.runAfterTask(func() {
		if e.addresses[peer] != "" {
			e.transmit(peer, lane, message)
		}
	})
}

func (e *endpoint) transmit(peer string, lane platform.Lane, message []byte) {
	world := e.process.machine.world
	l, conditions := world.getLink(e.process.machine.name, peer), world.Network
	if l.blockCount > 0 || l.random.Float64() < conditions.LossRate {
		return
	}
	if conditions.IsDropped != nil && conditions.IsDropped(e.process.machine.name, peer, lane, len(message)) {
		return
	}
	delay := DrawDuration(l.random, conditions.MinDelay, conditions.MaxDelay)
	if conditions.SlowMachine == peer || conditions.SlowMachine == e.process.machine.name {
		delay += conditions.SlowMachineDelay
	}
	if lane == platform.LaneEntries && (conditions.CongestedMachine == "" || conditions.CongestedMachine == e.process.machine.name) {
		delay += conditions.EntryQueueDelay
	}
	for timeout := conditions.RetransmissionDelay; timeout > 0 && l.random.Float64() < conditions.RetransmissionRate; timeout *= 2 {
		delay += timeout
	}
	if l.random.Float64() < conditions.ReorderRate {
		delay += DrawDuration(l.random, 0, conditions.ReorderDelay)
	} else {
		delay = max(delay, l.lastArrival[lane]-world.GetElapsed())
		l.lastArrival[lane] = world.GetElapsed() + delay
	}
	world.Schedule(delay, func() { e.deliver(world.machines[peer], lane, message) })
	if l.random.Float64() < conditions.DuplicateRate {
		e.transmit(peer, lane, message)
	}
}

// deliver passes message to the process that runs on recipient now, which need not be the one that it was sent to.
func (e *endpoint) deliver(recipient *Machine, lane platform.Lane, message []byte) {
	if recipient == nil || recipient.process == nil {
		return
	}
	target := &recipient.process.endpoint
	recipient.process.run(func() {
		isOtherCell := e.cellID != 0 && target.cellID != 0 && e.cellID != target.cellID
		if handler := target.handlers[lane]; handler != nil && !isOtherCell {
			handler(e.process.machine.name, message)
		}
	})
}
