package pipeline

import (
	"cmp"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// The control log is read only while the publisher has less than maxPublishBytes, and fewer than maxPublishTasks tasks in
// its first stage and maxObserveTasks in its second.
const (
	maxPublishTasks = 4
	maxObserveTasks = 256
	maxPublishBytes = 16 << 20
)

// minOffloadedBytes is the size of control entries from which encoding or decoding them takes longer than waking a worker.
const minOffloadedBytes = 8 << 10

// awaitInterval is how often the publisher tries a result again for which the verdict store has lacked a block.
const awaitInterval = 10 * time.Millisecond

// blockWriteDelay is how long the verdict store keeps a full block of alerts only in memory, unless further ones follow.
const blockWriteDelay = 200 * time.Millisecond

// controlReader holds the position of a pipeline in the control log.
//
// Invariant: publishedIndex <= appliedIndex. The entries between them are with the publisher.
type controlReader struct {
	state                            control.State
	appliedIndex, publishedIndex     uint64
	publishingBytes, publishingTasks int
	isReading                        bool
	// stagedCount is the number of tasks whose second stage is for Workers.Observe. observingCount of them are there.
	stagedCount, observingCount int
	// observingBytes is the part of publishingBytes in the tasks of observingCount.
	observingBytes int
	// isBlockWriteDue is set from the end of a task that has left unwritten blocks until writeAlertBlocks.
	isBlockWriteDue bool
	// awaited is set while the publisher waits for verdicts that the node has yet to fetch.
	awaited *kv.NotFetchedError
}

// getActiveVersion returns the feature version that every entry proposed from now on can rely on.
func (p *Pipeline) getActiveVersion() feature.Version {
	return feature.Version(p.control.state.FeatureVersion)
}

func (p *Pipeline) readControlLog() {
	c := &p.control
	commitIndex := p.options.Log.GetCommitIndex(replica.ControlGroup)
	isPublisherFull := c.publishingTasks-c.observingCount >= maxPublishTasks || c.observingCount >= maxObserveTasks ||
		c.publishingBytes >= maxPublishBytes || c.awaited != nil
	if c.isReading || c.appliedIndex >= commitIndex || isPublisherFull || p.isStopped.Load() {
		return
	}
	c.isReading = true
	p.options.Log.Read(replica.ControlGroup, c.appliedIndex+1, commitIndex, readBytes, p.handleControlEntries)
}

func (p *Pipeline) handleControlEntries(entries []replica.Entry, err error) {
	byteCount := 0
	for index := range entries {
		byteCount += len(entries[index].Data)
	}
	var decoded []decodedEntry
	decode := func() (err error) {
		decoded, err = p.decodeControlEntries(entries)
		return err
	}
	apply := func(err error) { p.applyControlEntries(decoded, byteCount, err) }
	switch {
	case err != nil:
		apply(err)
	case byteCount < minOffloadedBytes:
		apply(decode())
	default:
		p.submit(p.options.Workers.Decode, decode, apply)
	}
}

// decodedEntry is a control entry. Those that Raft itself writes are empty, and yield the zero value.
type decodedEntry struct {
	*control.Entry
	// runners has what findRunners has found for Results.
	runners []*runner
}

// decodeControlEntries returns the entries before the first error. It can run on a worker.
func (p *Pipeline) decodeControlEntries(entries []replica.Entry) (decoded []decodedEntry, err error) {
	for index := range entries {
		var entry decodedEntry
		if data := entries[index].Data; len(data) > 0 {
			if entry.Entry, err = control.DecodeEntry(data); err != nil {
				break
			}
			entry.runners = make([]*runner, len(entry.Results))
			p.findRunners(len(entry.runners), func(index int) (*string, **runner) { return &entry.Results[index].Name, &entry.runners[index] })
		}
		decoded = append(decoded, entry)
	}
	return decoded, err
}

// applyControlEntries takes the error, if any, of the entry that follows decoded.
func (p *Pipeline) applyControlEntries(decoded []decodedEntry, byteCount int, readErr error) {
	p.control.isReading = false
	if p.isStopped.Load() {
		return
	}
	var accepted []control.Effects
	var err error
	for index := 0; err == nil && index < len(decoded); index++ {
		accepted, err = p.applyControlEntry(decoded[index], accepted)
	}
	if err := cmp.Or(err, readErr); err != nil {
		p.fail(fmt.Errorf("apply control entry %d: %w", p.control.appliedIndex+1, err))
		return
	}
	p.volume.LogBytes += int64(byteCount)
	p.publish(accepted, byteCount)
	p.proposer.finishProposals(nil)
	p.readControlLog()
}

// applyControlEntry appends the effects of entry to accepted.
func (p *Pipeline) applyControlEntry(entry decodedEntry, accepted []control.Effects) ([]control.Effects, error) {
	c := &p.control
	if entry.Entry == nil {
		c.appliedIndex++
		return accepted, nil
	}
	effects := c.state.Apply(entry.Entry)
	if err := c.state.CheckSupport(p.options.FeatureVersion); err != nil {
		return nil, err
	}
	c.appliedIndex++
	now := p.getElapsed()
	if len(effects.Results) < len(entry.Results) {
		clear(entry.runners) // Those of the rejected results are among them.
	}
	for index := range p.prefetchRunners(len(effects.Results), func(index int) *runner { return entry.runners[index] }) {
		result := &effects.Results[index]
		p.ensureRunner(entry.runners[index], result.Name).observeAccepted(result.To, now)
	}
	if dispute := effects.Dispute; dispute != nil && dispute.IsFinal() {
		p.getRunner(dispute.Name).observeDispute(dispute.To)
	}
	return append(accepted, effects), nil
}

// publish passes the effects of the entries up to appliedIndex to the publisher.
func (p *Pipeline) publish(accepted []control.Effects, byteCount int) {
	c := &p.control
	index, settings, revision := c.appliedIndex, c.state.Config, c.state.Revision
	decode := p.publisher.newResultDecoder(accepted)
	// An idle publisher decodes by itself, since on a busy host it would wait longer for another thread to get a core.
	if byteCount >= minStagedBytes && c.publishingTasks > c.observingCount {
		go func() { _, _ = decode() }()
	}
	c.publishingBytes += byteCount
	c.publishingTasks++
	var published publication
	var runners []*runner
	p.submitStages(byteCount, func(trailing *trailingCalls) error {
		err := p.publisher.applyAll(accepted, decode, &published, trailing)
		published.hasUnwrittenBlocks = p.publisher.store.HasUnwrittenBlocks()
		runners = make([]*runner, len(published.results))
		var name string
		p.findRunners(len(runners), func(index int) (*string, **runner) {
			name = published.results[index].Name
			return &name, &runners[index]
		})
		if err != nil {
			p.isStopped.Store(true) // The worker's next task would build on a state that misses these entries.
		}
		for index := range accepted {
			phasetrace.Record(phasetrace.Published, "", accepted[index].Time.UnixNano())
		}
		return err
	}, func(err error) {
		if err != nil {
			p.fail(err)
			return
		}
		c.publishingBytes -= byteCount
		c.publishingTasks--
		c.awaited = published.awaited
		if published.hasUnwrittenBlocks && !c.isBlockWriteDue {
			c.isBlockWriteDue = true
			p.options.Platform.Loop.PostAfter(blockWriteDelay, p.writeAlertBlocks)
		}
		now := p.getElapsed()
		p.proposer.window.observePublication(byteCount, now)
		for index := range p.prefetchRunners(len(runners), func(index int) *runner { return runners[index] }) {
			result := published.results[index]
			r := p.ensureRunner(runners[index], result.Name)
			r.observePublication(result, now)
			p.output.ResultHandles = append(p.output.ResultHandles, &r.statusHandle)
		}
		if c.awaited == nil {
			c.publishedIndex = index
			p.proposer.advance()
			p.output.Config = settings
			p.output.Revision = revision
		} else if c.publishingTasks == 0 {
			c.publishingTasks++
			p.options.Platform.Loop.PostAfter(awaitInterval, p.resumePublication)
		}
		p.output.Results = append(p.output.Results, published.results...)
		p.output.Commands = append(p.output.Commands, published.commands...)
		p.notify()
		p.readControlLog()
	})
}

// writeAlertBlocks lets peers fetch the newest blocks of alerts.
func (p *Pipeline) writeAlertBlocks() {
	p.control.isBlockWriteDue = false
	if p.isStopped.Load() {
		return
	}
	p.submit(p.options.Workers.Publish, p.publisher.store.WriteBlocks, func(err error) {
		if err != nil {
			p.fail(err)
		}
	})
}

// resumePublication counts as a task of the publisher until it runs.
func (p *Pipeline) resumePublication() {
	p.control.publishingTasks--
	if !p.isStopped.Load() {
		p.publish(nil, 0)
	}
}

// GetAwaitedVerdicts returns the missing span of the verdict store for which publication waits, if there is one.
func (p *Pipeline) GetAwaitedVerdicts() (kv.Span, bool) {
	if p.control.awaited == nil {
		return kv.Span{}, false
	}
	return p.control.awaited.Span, true
}
