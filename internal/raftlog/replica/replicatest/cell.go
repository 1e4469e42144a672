// Package replicatest operates a simulated cell for the tests of package replica and of whole nodes. It starts and
// stops the nodes, changes the membership as an operator would, and keeps disk losses within what a cell tolerates.
package replicatest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// Node is a started process.
type Node interface {
	GetStatus() replica.Status
	AddMember(name, address string, expectedVersion uint64, done func(error))
	RemoveMember(name string, expectedVersion uint64, done func(error))
	SetStalled(group int, isStalled bool)
	Shutdown(done func())
	// IsStateDurable reports whether the node could rebuild its state from its own checkpoint and log.
	IsStateDurable() bool
	Close() error
}

// StartFunc starts the node name with the given --peers.
type StartFunc func(name string, environment platform.Platform, peers map[string]string) Node

// Cell implements simulated.FaultTarget.
type Cell struct {
	world      *simulated.World
	random     *rand.Rand
	logger     *slog.Logger
	start      StartFunc
	namePrefix string
	members    []string
	machines   map[string]*simulated.Machine
	nodes      map[string]Node
	stopping   map[string]bool
	// damaged names the nodes that have lost synced writes since the cell was last fully recovered.
	damaged []string
	change  *membershipChange
}

// NewCell adds size machines to world, named n1, n2 and so on. It starts no node.
func NewCell(world *simulated.World, size int, logger *slog.Logger, start StartFunc) *Cell {
	return NewNamedCell(world, "n", size, logger, start)
}

// NewNamedCell is NewCell for a world with several cells. The names of the machines start with namePrefix.
func NewNamedCell(world *simulated.World, namePrefix string, size int, logger *slog.Logger, start StartFunc) *Cell {
	c := &Cell{
		namePrefix: namePrefix, world: world, random: world.NewRandom(), logger: logger, start: start,
		machines: map[string]*simulated.Machine{}, nodes: map[string]Node{}, stopping: map[string]bool{},
	}
	for range size {
		c.AddMachine()
	}
	return c
}

// GetAddress returns the peer address of the node name.
func GetAddress(name string) string { return name + ":7401" }

// AddMachine adds a machine to the members and returns its name.
func (c *Cell) AddMachine() string {
	name := fmt.Sprint(c.namePrefix, len(c.machines)+1)
	c.machines[name], c.members = c.world.AddMachine(name), append(c.members, name)
	return name
}

// RemoveMachine stops a member for good.
func (c *Cell) RemoveMachine(name string) {
	c.StopNode(name)
	c.members = slices.DeleteFunc(c.members, func(member string) bool { return member == name })
}

// GetMachine returns the machine name.
func (c *Cell) GetMachine(name string) *simulated.Machine { return c.machines[name] }

// GetMembers returns the names of the machines that are meant to be running.
func (c *Cell) GetMembers() []string { return slices.Clone(c.members) }

// GetRunning returns the members that are neither stopped nor paused.
func (c *Cell) GetRunning() []string {
	return slices.DeleteFunc(c.GetMembers(), func(name string) bool { return !c.machines[name].IsRunning() })
}

// StartAll starts or restarts every member.
func (c *Cell) StartAll() {
	for _, name := range c.members {
		c.StartNode(name)
	}
}

// StartNode starts or restarts the node name, with all members as its peers.
func (c *Cell) StartNode(name string) {
	c.StopNode(name)
	peers := map[string]string{}
	for _, member := range c.members {
		peers[member] = GetAddress(member)
	}
	c.logger.Info("starting", "node", name)
	c.nodes[name] = c.start(name, c.machines[name].Start(), peers)
}

// StopNode kills the node name, if it is running, and frees its resources.
func (c *Cell) StopNode(name string) {
	if node := c.nodes[name]; node != nil {
		c.machines[name].Kill()
		_ = node.Close() // The process has ended, so nothing observes the outcome.
		delete(c.nodes, name)
		delete(c.stopping, name)
	}
}

// ShutDownNode begins an orderly stop of the node name, unless it is stopped, paused or already stopping. As serve does,
// it waits for at most replica.ShutdownTimeout.
func (c *Cell) ShutDownNode(name string, done func()) {
	node := c.nodes[name]
	if node == nil || !c.machines[name].IsRunning() || c.stopping[name] {
		return
	}
	c.stopping[name] = true
	isFinished := false
	finish := func() {
		if !isFinished && c.nodes[name] == node {
			isFinished = true
			done()
		}
	}
	node.Shutdown(func() { c.world.Schedule(0, finish) })
	c.world.Schedule(replica.ShutdownTimeout, finish)
}

// ReserveDiskLoss admits the loss of a minority of the disks, counted since every member last had a complete log.
// Each loss needs the other nodes to have recovered.
func (c *Cell) ReserveDiskLoss(name string) bool {
	unrecovered := slices.DeleteFunc(c.GetMembers(), func(member string) bool {
		if c.nodes[member] == nil {
			return false
		}
		status := c.nodes[member].GetStatus()
		return !status.IsRecovering && !status.HasVoteFloor && c.nodes[member].IsStateDurable()
	})
	if len(unrecovered) == 0 {
		c.damaged = nil
	}
	voterCount := len(c.members)
	if c.change != nil {
		voterCount--
	}
	isUndamaged := func(member string) bool { return !slices.Contains(c.damaged, member) }
	if slices.ContainsFunc(unrecovered, isUndamaged) || 2*(len(c.damaged)+1) >= voterCount {
		return false
	}
	c.logger.Info("losing synced writes", "node", name)
	c.damaged = append(c.damaged, name)
	return true
}

// StallGroup stalls a random action log on the nodes that are running, for duration.
func (c *Cell) StallGroup(duration time.Duration) {
	fraction := c.random.Float64()
	for _, name := range c.GetRunning() {
		node := c.nodes[name]
		group := 1 + int(fraction*float64(len(node.GetStatus().Groups)-1))
		node.SetStalled(group, true)
		c.world.Schedule(duration, func() { node.SetStalled(group, false) })
	}
}

// ScheduleFaults schedules random faults, and optionally membership changes, that start within period.
func (c *Cell) ScheduleFaults(period time.Duration, changesMembership bool) {
	c.world.InjectFaults(c, period, func(kind, name string, duration time.Duration) {
		c.logger.Info("injecting a fault", "kind", kind, "node", name, "duration", duration)
	})
	for delay := time.Second; changesMembership && delay < period; delay += simulated.DrawDuration(c.random, 0, 3*time.Second) {
		c.world.Schedule(delay, c.startMembershipChange)
	}
}

// DescribeNodes returns the replication status of every started node, for failure messages.
func (c *Cell) DescribeNodes() string {
	var text strings.Builder
	for _, name := range c.members {
		if node := c.nodes[name]; node != nil {
			fmt.Fprintf(&text, "%s: %+v\n", name, node.GetStatus())
		}
	}
	return text.String()
}
