package migrate

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// readBytes bounds one read of a log, and taskBytes the blocks of one task unless a single cut has more.
	readBytes = 1 << 20
	taskBytes = 4 << 20
	// pollInterval is how often a migration that waits for the logs looks at them.
	pollInterval = 10 * time.Millisecond
)

// Options configures a Migration.
type Options struct {
	Platform platform.Platform
	// Worker is serial.
	Worker     platform.Worker
	Log        *replica.Set
	GroupCount int
	// Blocks and Verdicts locate the live stores. Cluster gets its Blocks from the former.
	Blocks   kv.Options
	Verdicts verdict.Options
	Cluster  cluster.Options
	Logger   *slog.Logger
	// GetCellTime returns the wall time for a control entry.
	GetCellTime func() time.Time
}

// Migration replays and finishes the logs of release 0.1.0. Its methods must be called on the loop.
//
// At most one read or task is outstanding, and replay belongs to the task while it runs.
type Migration struct {
	options Options
	done    func(pipeline.Initial, error)
	replay  *replay

	control legacy.ControlState
	logs    []logBuffer // by group
	// accepted holds the effects of the control entries that replay has yet to get.
	accepted []legacy.Effects
	// isMigrated is set once legacy.CommandMigrated is the last entry taken from the control log.
	isMigrated bool
	lastTime   time.Time
	finisher   finisher
	isStopped  bool
}

// logBuffer holds the committed entries of one group after takenIndex.
type logBuffer struct {
	takenIndex uint64
	entries    []replica.Entry
}

func (b *logBuffer) getLastIndex() uint64 { return b.takenIndex + uint64(len(b.entries)) }

func (b *logBuffer) takeEntry() []byte {
	data := b.entries[0].Data
	b.entries[0] = replica.Entry{}
	b.entries = b.entries[1:]
	b.takenIndex++
	return data
}

// Start migrates from source, which is a verified legacy checkpoint, or nil for the start of the logs. Unless Close
// comes first, it calls done on the loop. The caller then owns the stores of the state, or calls Close after an error.
func Start(source *checkpoint.Checkpoint, options Options, done func(pipeline.Initial, error)) *Migration {
	m := &Migration{options: options, done: done, replay: &replay{options: options}, logs: make([]logBuffer, options.GroupCount)}
	if source != nil {
		for group, index := range source.ListIndexes() {
			m.logs[group].takenIndex = index
		}
	}
	var saved *legacy.SavedControl
	m.runTask(func() (err error) {
		saved, err = m.replay.open(source)
		return err
	}, func() {
		m.control = saved.State
		m.advance()
	})
	return m
}

// Close abandons the migration. The stores are closed once the tasks that the worker has by then have run.
func (m *Migration) Close() {
	m.isStopped = true
	m.options.Worker.Submit(func() {
		if err := m.CloseStorage(); err != nil {
			m.options.Logger.Warn("cannot close the stores of the migration", "error", err)
		}
	}, nil)
}

// CloseStorage closes the stores of a migration whose worker no longer runs its tasks.
func (m *Migration) CloseStorage() error { return m.replay.close() }

func (m *Migration) runTask(task func() error, completion func()) {
	var err error
	m.options.Worker.Submit(func() { err = task() }, func() { m.continueUnlessFailed(err, completion) })
}

func (m *Migration) continueUnlessFailed(err error, next func()) {
	switch {
	case m.isStopped:
	case err != nil:
		m.isStopped = true
		m.done(pipeline.Initial{}, fmt.Errorf("migrate from release 0.1.0: %w", err))
	default:
		next()
	}
}

// advance starts the next task, read or wait. Each of them calls it again.
func (m *Migration) advance() {
	if m.isStopped {
		return
	}
	steps, lackingGroup := m.takeSteps()
	switch {
	case len(steps) > 0:
		m.runTask(func() error { return m.replay.applySteps(steps) }, m.advance)
	case len(m.accepted) == 0 && m.isMigrated:
		m.convert()
	case m.logs[lackingGroup].getLastIndex() < m.options.Log.GetCommitIndex(lackingGroup):
		m.readLog(lackingGroup)
	default:
		if lackingGroup == replica.ControlGroup {
			m.proposeNextEntry()
		}
		m.options.Platform.Loop.PostAfter(pollInterval, m.advance)
	}
}

// takeSteps returns the accepted entries whose blocks are buffered, and the group to read if there are none.
func (m *Migration) takeSteps() (steps []replayStep, lackingGroup int) {
	for byteCount := 0; len(m.accepted) > 0 && byteCount < taskBytes; m.accepted = m.accepted[1:] {
		step := replayStep{Effects: m.accepted[0]}
		var indexes []uint64
		if step.Cut != nil {
			indexes = step.Cut.Indexes
		}
		for offset, index := range indexes {
			if m.logs[offset+1].getLastIndex() < index {
				return steps, offset + 1
			}
		}
		for offset, index := range indexes {
			for buffer := &m.logs[offset+1]; buffer.takenIndex < index; {
				if block := buffer.takeEntry(); len(block) > 0 {
					step.blocks = append(step.blocks, block)
					byteCount += len(block)
				}
			}
		}
		steps = append(steps, step)
	}
	return steps, replica.ControlGroup
}

func (m *Migration) readLog(group int) {
	buffer, log := &m.logs[group], m.options.Log
	log.Read(group, buffer.getLastIndex()+1, log.GetCommitIndex(group), readBytes, func(entries []replica.Entry, err error) {
		buffer.entries = append(buffer.entries, entries...)
		m.continueUnlessFailed(cmp.Or(err, m.acceptControlEntries()), m.advance)
	})
}

// acceptControlEntries stops after legacy.CommandMigrated, since the later entries have today's format.
func (m *Migration) acceptControlEntries() error {
	for buffer := &m.logs[replica.ControlGroup]; len(buffer.entries) > 0 && !m.isMigrated; {
		data := buffer.takeEntry()
		if len(data) == 0 {
			continue
		}
		if err := m.acceptControlEntry(data); err != nil {
			return fmt.Errorf("control entry %d: %w", buffer.takenIndex, err)
		}
	}
	return nil
}

func (m *Migration) acceptControlEntry(data []byte) error {
	entry, err := legacy.DecodeEntry(data)
	if err != nil {
		return err
	}
	effects, err := m.control.Apply(entry)
	if err != nil {
		return err
	}
	if routing := m.control.Routing; routing != nil && routing.ShardCount != len(m.logs)-1 {
		return fmt.Errorf("the cell has %d action logs, but %d are configured", routing.ShardCount, len(m.logs)-1)
	}
	m.accepted = append(m.accepted, effects)
	m.lastTime = entry.Time
	m.isMigrated = effects.Command != nil && effects.Command.Kind == legacy.CommandMigrated
	return nil
}

func (m *Migration) convert() {
	indexes := make([]uint64, len(m.logs))
	for group := range m.logs {
		indexes[group] = m.logs[group].takenIndex
	}
	var converted pipeline.Initial
	m.runTask(func() (err error) {
		converted, err = m.replay.convert(m.control.Config, indexes, m.lastTime)
		return err
	}, func() {
		m.isStopped = true
		m.done(converted, nil)
	})
}
