package simulated

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// DefaultDiskLatency is the initial Machine.DiskLatency.
const DefaultDiskLatency = time.Millisecond

// Epoch is the wall time at which every world begins.
var Epoch = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Machine has a disk and a clock, and runs at most one process.
type Machine struct {
	// DiskLatency is the mean duration of a task that writes to the disk.
	DiskLatency time.Duration

	world          *World
	name           string
	process        *process
	disk, volatile *fileSystem
	bootCount      int
	clockOffset    atomic.Int64
	frozenDuration atomic.Int64
	diskHungUntil  time.Duration
	isDiskFull     atomic.Bool
}

// DiskImage is a copy of a disk. The zero value is an empty disk.
type DiskImage struct{ root *inode }

// AddMachine adds a machine with an empty disk. Its peers reach it under name, at any address but the empty one.
func (w *World) AddMachine(name string) *Machine {
	m := &Machine{DiskLatency: DefaultDiskLatency, world: w, name: name}
	m.disk, m.volatile = m.mount(nil), m.mount(nil)
	w.machines[name] = m
	return m
}

// Start kills the running process, if any, and returns the platform of a new one.
func (m *Machine) Start() platform.Platform {
	m.Kill()
	m.process = &process{machine: m, random: m.world.NewRandom()}
	m.process.endpoint.process = m.process
	return platform.Platform{
		Clock: clock{m}, Loop: m.process, Network: &m.process.endpoint, Random: m.world.NewRandom(),
		Disk: m.disk, Volatile: m.volatile, VolatilePath: "proof", BootID: strconv.Itoa(m.bootCount),
	}
}

// IsRunning reports whether the machine has a process that is not paused.
func (m *Machine) IsRunning() bool { return m.process != nil && m.process.pauseCount == 0 }

// Kill ends the process, in the middle of its tasks. Unsynced writes survive. The process's platform is detached
// from the machine, so the caller can still close what it had opened.
func (m *Machine) Kill() { m.endProcess(nil) }

// CutPower ends the process and reboots the machine. Unsynced writes are lost, kept or torn.
func (m *Machine) CutPower() {
	m.endProcess(m.world.NewRandom())
	m.volatile = m.mount(nil)
	m.bootCount++
}

func (m *Machine) endProcess(powerLoss *rand.Rand) {
	if m.process != nil {
		m.process.interruptTasks()
		m.process = nil
	}
	m.disk, m.volatile = m.mount(m.disk.copyTree(powerLoss)), m.mount(m.volatile.copyTree(nil))
}

// Pause stops the process for duration.
func (m *Machine) Pause(duration time.Duration) {
	if m.process != nil {
		m.process.pauseCount++
		m.world.Schedule(duration, m.process.resume)
	}
}

// Freeze is a Pause that neither clock of the machine counts.
func (m *Machine) Freeze(duration time.Duration) {
	m.world.Schedule(duration, func() { m.frozenDuration.Add(int64(duration)) })
	m.Pause(duration)
}

// JumpClock moves the wall clock by offset.
func (m *Machine) JumpClock(offset time.Duration) { m.clockOffset.Add(int64(offset)) }

// HangDisk keeps the tasks that write to the disk from finishing for duration.
func (m *Machine) HangDisk(duration time.Duration) { m.diskHungUntil = m.world.GetElapsed() + duration }

// SetDiskFull makes writes fail with ENOSPC halfway, or succeed again.
func (m *Machine) SetDiskFull(isFull bool) { m.isDiskFull.Store(isFull) }

// GetDisk returns the disk as the running process sees it.
func (m *Machine) GetDisk() vfs.FS { return m.disk }

// CopyDisk returns what a power cut would leave on the disk once the running tasks have finished.
func (m *Machine) CopyDisk() DiskImage { return DiskImage{m.disk.copyTree(m.world.NewRandom())} }

// ReplaceDisk kills the process and replaces the disk with image. The machine does not reboot.
func (m *Machine) ReplaceDisk(image DiskImage) {
	m.Kill()
	m.disk = m.mount(m.mount(image.root).copyTree(nil))
}

// FlipBit flips a random bit of a random file below directory, and returns the file's path, or "" if there is none.
func (m *Machine) FlipBit(directory string) string {
	return m.disk.flipBit(directory, m.world.NewRandom())
}

func (m *Machine) drawDiskDelay(random *rand.Rand) time.Duration {
	return max(m.diskHungUntil-m.world.GetElapsed(), 0) + DrawDuration(random, m.DiskLatency/2, m.DiskLatency*3/2)
}

type clock struct{ machine *Machine }

func (c clock) Now() time.Time {
	return Epoch.Add(c.Elapsed() + time.Duration(c.machine.clockOffset.Load()))
}

func (c clock) Elapsed() time.Duration {
	return c.machine.world.GetElapsed() - time.Duration(c.machine.frozenDuration.Load())
}
