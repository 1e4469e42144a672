package simulated

import (
	"math/rand/v2"
	"slices"
	"time"
)

// FaultTarget is the cell that InjectFaults acts on.
type FaultTarget interface {
	// GetMembers returns the names of the machines that are meant to be running, in a deterministic order.
	GetMembers() []string
	// StopNode is called after the process on a machine has ended, and StartNode when a new one should start.
	StopNode(name string)
	StartNode(name string)
	// ShutDownNode begins an orderly stop of the process on a machine, and calls done if that finishes.
	ShutDownNode(name string, done func())
	// StallGroup stalls a random replicated log on every node for duration.
	StallGroup(duration time.Duration)
	// ReserveDiskLoss reports whether the cell can tolerate that the node loses synced writes now. If so, it will.
	ReserveDiskLoss(name string) bool
}

// faultInjector injects overlapping random faults, each of which ends by itself within MaxFaultDuration.
type faultInjector struct {
	world  *World
	target FaultTarget
	random *rand.Rand
	report func(kind, name string, duration time.Duration)
	// stopCounts holds, for each machine, the number of faults that keep it down.
	stopCounts map[string]int
	images     map[string]DiskImage
}

// MaxFaultDuration is the longest that an injected fault lasts.
const MaxFaultDuration = 4 * time.Second

type faultKind struct {
	name   string
	inject func(f *faultInjector, m *Machine, duration time.Duration)
}

var faultKinds = []faultKind{
	{"kill", func(f *faultInjector, m *Machine, d time.Duration) { f.stopMachine(m, d, m.Kill) }},
	{"power loss", func(f *faultInjector, m *Machine, d time.Duration) { f.stopMachine(m, d, m.CutPower) }},
	{"power loss of the cell", (*faultInjector).cutCellPower},
	{"shutdown", (*faultInjector).shutDownMachine},
	{"shutdown while a peer is down", func(f *faultInjector, m *Machine, d time.Duration) {
		peer := f.world.machines[f.getOthers(m)[0]]
		f.stopMachine(peer, MaxFaultDuration, peer.Kill)
		f.shutDownMachine(m, d)
	}},
	{"pause", func(_ *faultInjector, m *Machine, d time.Duration) { m.Pause(d) }},
	{"clock jump", func(f *faultInjector, m *Machine, _ time.Duration) {
		m.JumpClock(DrawDuration(f.random, -time.Hour, time.Hour))
	}},
	{"partition", (*faultInjector).partitionCell},
	{"one-way partition", (*faultInjector).blockOneDirection},
	{"flapping partition", (*faultInjector).flapLinks},
	{"cut link", (*faultInjector).cutLink},
	{"lossy network", (*faultInjector).degradeNetwork},
	{"hung disk", func(_ *faultInjector, m *Machine, d time.Duration) { m.HangDisk(d) }},
	{"slow disk", (*faultInjector).slowDisk},
	{"full disk", (*faultInjector).fillDisk},
	{"old disk", func(f *faultInjector, m *Machine, d time.Duration) {
		f.damageDisk(m, d, func() { m.ReplaceDisk(f.images[m.name]) })
	}},
	{"empty disk", func(f *faultInjector, m *Machine, d time.Duration) {
		f.damageDisk(m, d, func() { m.ReplaceDisk(DiskImage{}) })
	}},
	{"stalled group", func(f *faultInjector, _ *Machine, d time.Duration) { f.target.StallGroup(d) }},
	{"flipped bit", func(f *faultInjector, m *Machine, d time.Duration) { f.damageDisk(m, d, func() { m.FlipBit("/") }) }},
}

// InjectFaults schedules faults that start within duration, and calls report as each starts. Every run draws its own
// fault rate and subset of kinds, which reaches rare combinations sooner than a uniform mix does.
func (w *World) InjectFaults(target FaultTarget, duration time.Duration, report func(kind, name string, duration time.Duration)) {
	f := &faultInjector{
		world: w, target: target, random: w.NewRandom(), report: report,
		stopCounts: map[string]int{}, images: map[string]DiskImage{},
	}
	kindIndexes := f.random.Perm(len(faultKinds))[:2+f.random.IntN(len(faultKinds)-1)]
	maxGap := DrawDuration(f.random, 500*time.Millisecond, 3*time.Second)
	for delay := DrawDuration(f.random, 0, maxGap); delay < duration; delay += DrawDuration(f.random, 0, maxGap) {
		w.Schedule(delay, func() { f.injectFault(faultKinds[Pick(f.random, kindIndexes)]) })
	}
}

// Pick returns a random one of items.
func Pick[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func (f *faultInjector) injectFault(kind faultKind) {
	members := f.target.GetMembers()
	copied := Pick(f.random, members)
	f.images[copied] = f.world.machines[copied].CopyDisk()

	name := Pick(f.random, members)
	duration := DrawDuration(f.random, time.Millisecond, MaxFaultDuration>>f.random.IntN(6))
	f.report(kind.name, name, duration)
	kind.inject(f, f.world.machines[name], duration)
}

func (f *faultInjector) stopMachine(m *Machine, duration time.Duration, stop func()) {
	stop()
	f.target.StopNode(m.name)
	f.stopCounts[m.name]++
	f.world.Schedule(duration, func() {
		f.stopCounts[m.name]--
		if f.stopCounts[m.name] == 0 && slices.Contains(f.target.GetMembers(), m.name) {
			f.target.StartNode(m.name)
		}
	})
}

// shutDownMachine stops the process in order, and mostly reboots the machine. It keeps a copy of the disk, so that a
// later rollback brings an outdated shutdown record back.
func (f *faultInjector) shutDownMachine(m *Machine, duration time.Duration) {
	endsAt := f.world.GetElapsed() + MaxFaultDuration
	f.target.ShutDownNode(m.name, func() {
		remaining := max(endsAt-f.world.GetElapsed(), 0)
		f.stopMachine(m, min(duration/4, remaining), Pick(f.random, []func(){m.Kill, m.CutPower, m.CutPower}))
		f.images[m.name] = m.CopyDisk()
	})
}

func (f *faultInjector) cutCellPower(_ *Machine, duration time.Duration) {
	for _, name := range f.target.GetMembers() {
		m := f.world.machines[name]
		f.stopMachine(m, DrawDuration(f.random, 0, duration), m.CutPower)
	}
}

// damageDisk damages the disk after a kill, which leaves the restart proof in place, or after a power loss.
func (f *faultInjector) damageDisk(m *Machine, duration time.Duration, damage func()) {
	if f.target.ReserveDiskLoss(m.name) {
		f.stopMachine(m, duration, Pick(f.random, []func(){m.Kill, m.CutPower}))
		damage()
	}
}

// getOthers returns the members other than m, in random order.
func (f *faultInjector) getOthers(m *Machine) []string {
	others := slices.DeleteFunc(slices.Clone(f.target.GetMembers()), func(name string) bool { return name == m.name })
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

func (f *faultInjector) partitionCell(m *Machine, duration time.Duration) {
	names := append(f.getOthers(m), m.name)
	split := 1 + f.random.IntN(len(names)-1)
	f.world.Schedule(duration, f.world.Partition(names[:split], names[split:]))
}

func (f *faultInjector) blockOneDirection(m *Machine, duration time.Duration) {
	senders, recipients := []string{m.name}, f.getOthers(m)
	if f.random.IntN(2) == 0 {
		senders, recipients = recipients, senders
	}
	f.world.Schedule(duration, f.world.Block(senders, recipients))
}

func (f *faultInjector) flapLinks(m *Machine, duration time.Duration) {
	f.world.Flap([]string{m.name}, f.getOthers(m), DrawDuration(f.random, 50*time.Millisecond, 700*time.Millisecond), duration)
}

// Flap partitions two sides during every other interval, starting now and ending within duration.
func (w *World) Flap(side, otherSide []string, interval, duration time.Duration) {
	for delay := time.Duration(0); delay+interval <= duration; delay += 2 * interval {
		w.Schedule(delay, func() { w.Schedule(interval, w.Partition(side, otherSide)) })
	}
}

func (f *faultInjector) cutLink(m *Machine, duration time.Duration) {
	f.world.Schedule(duration, f.world.Partition([]string{m.name}, f.getOthers(m)[:1]))
}

func (f *faultInjector) degradeNetwork(_ *Machine, duration time.Duration) {
	f.world.Network = NetworkConditions{
		MinDelay: time.Millisecond, MaxDelay: DrawDuration(f.random, time.Millisecond, 50*time.Millisecond),
		LossRate: f.random.Float64() / 4, DuplicateRate: f.random.Float64() / 4,
		ReorderRate: f.random.Float64() / 2, ReorderDelay: DrawDuration(f.random, 0, 2*time.Second),
	}
	f.world.Schedule(duration, func() { f.world.Network = ReliableNetwork })
}

func (f *faultInjector) slowDisk(m *Machine, duration time.Duration) {
	m.DiskLatency = DrawDuration(f.random, 20*time.Millisecond, 600*time.Millisecond)
	f.world.Schedule(duration, func() { m.DiskLatency = DefaultDiskLatency })
}

func (f *faultInjector) fillDisk(m *Machine, duration time.Duration) {
	m.SetDiskFull(true)
	f.world.Schedule(duration, func() { m.SetDiskFull(false) })
}
