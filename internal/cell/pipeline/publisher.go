package pipeline

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// maxPreparedBytes bounds the lines of the feed that are encoded ahead for a run of entries. A usual storm has 3.2 times readBytes.
const maxPreparedBytes = 4 << 20

// StateMachine is replicated state that another package keeps on top of the control log. Its methods are called
// serially, in control log order, and must be deterministic. A time is that of the entry, and can step back.
type StateMachine interface {
	// ApplyCommand takes a proposed payload. It can get the same one twice, or long after its proposer gave up, so each
	// command must be a compare-and-set. An error means that the command had no effect, and goes to the proposer.
	ApplyCommand(payload []byte, at time.Time) error
	// Freeze quickly captures the whole state. encode may run concurrently with later calls of the other methods.
	Freeze() (encode func() []byte)
	// Restore replaces the whole state with a result of encode, which can be older than the current state.
	Restore(snapshot []byte) error
}

// Observer is a StateMachine that also follows what the control log publishes.
type Observer interface {
	StateMachine
	// ApplyConfig takes each new configuration, and the current one after Restore.
	ApplyConfig(settings *config.Config, at time.Time)
	// ApplyResult takes each accepted result, whose alerts have their Seq and RaisedAt. It must not modify result.
	ApplyResult(result *cluster.Result, at time.Time)
	// ApplyDispute takes a window of one epoch whose published verdicts a majority has contradicted.
	ApplyDispute(epoch string, window api.VersionRange, at time.Time)
}

// VersionObserver is an Observer whose behavior depends on the cell's feature version.
type VersionObserver interface {
	// ApplyFeatureVersion takes each activation, also a repeated one.
	ApplyFeatureVersion(version uint64, at time.Time)
}

// publication is what a run of control entries made visible.
type publication struct {
	results  []*cluster.Result
	commands []CommandOutcome
	// awaited is set if the run has stopped at a result that needs verdicts which the node has yet to fetch.
	awaited            *kv.NotFetchedError
	hasUnwrittenBlocks bool
}

// pendingEntry is the part of a control entry that is not published yet.
type pendingEntry struct {
	effects *control.Effects
	results []verdict.PreparedResult
}

// publisher applies what the control log has accepted. It is used on Workers.Publish only.
type publisher struct {
	store    *verdict.Store
	machines map[string]StateMachine
	// observers is sorted by name.
	observers []Observer
	// trailing collects the second stage during applyAll, and is nil otherwise.
	trailing *trailingCalls
	// pending is empty between two calls of applyAll, unless the first has set publication.awaited.
	pending []pendingEntry
}

func newPublisher(store *verdict.Store, machines map[string]StateMachine) *publisher {
	created := &publisher{store: store, machines: machines}
	for _, name := range slices.Sorted(maps.Keys(machines)) {
		if observer, isObserver := machines[name].(Observer); isObserver {
			created.observers = append(created.observers, observer)
		}
	}
	return created
}

// applyAll publishes what is pending, and then the effects of consecutive entries, whose results decode returns. It adds
// the second stage to trailing. The outcomes in published are complete after that.
func (p *publisher) applyAll(entries []control.Effects, decode resultDecoder, published *publication, trailing *trailingCalls) error {
	p.trailing = trailing
	defer func() { p.trailing = nil }()
	results, err := decode()
	if err != nil {
		return err
	}
	for index := range entries {
		resultCount := len(entries[index].Results)
		p.pending = append(p.pending, pendingEntry{&entries[index], results[:resultCount]})
		results = results[resultCount:]
	}
	for index := range p.pending {
		if err := p.apply(&p.pending[index], published); err != nil {
			p.pending = slices.Delete(p.pending, 0, index)
			if errors.As(err, &published.awaited) {
				return nil
			}
			return err
		}
	}
	p.pending = slices.Delete(p.pending, 0, len(p.pending))
	return nil
}

// resultDecoder returns the results of a run of entries, in order. Its first caller does the work.
type resultDecoder func() ([]verdict.PreparedResult, error)

// newResultDecoder is safe for concurrent use.
func (p *publisher) newResultDecoder(entries []control.Effects) resultDecoder {
	return sync.OnceValues(func() (results []verdict.PreparedResult, err error) {
		var preparedBytes int64
		for index := range entries {
			results = slices.Grow(results, len(entries[index].Results))
			for resultIndex := range entries[index].Results {
				accepted := &entries[index].Results[resultIndex]
				result, err := accepted.Decode()
				if err != nil {
					return nil, fmt.Errorf("decode step %d of cluster %s: %w", accepted.To.Step, accepted.Name, err)
				}
				if results = append(results, verdict.PreparedResult{Result: result, CommittedAt: entries[index].Time}); preparedBytes < maxPreparedBytes {
					preparedBytes += p.store.Prepare(&results[len(results)-1])
				}
			}
		}
		return results, nil
	})
}

// apply can be called again after kv.ErrNotFetched, which precedes any change for the result that has caused it.
func (p *publisher) apply(entry *pendingEntry, published *publication) error {
	effects := entry.effects
	for ; len(entry.results) > 0; entry.results = entry.results[1:] {
		result := entry.results[0].Result
		if err := p.store.CheckFetched(result, false); err != nil {
			return err
		}
		if err := p.store.StartFirstGeneration(effects.Time); err != nil {
			return err
		}
		if err := p.applyResult(&entry.results[0]); err != nil {
			return fmt.Errorf("publish step %d of cluster %s: %w", result.To.Step, result.Name, err)
		}
		published.results = append(published.results, result)
	}
	if effects.Dispute != nil {
		correction, err := p.applyDispute(effects.Dispute, effects.Time)
		if err != nil {
			return fmt.Errorf("publish the dispute of cluster %s: %w", effects.Dispute.Name, err)
		}
		published.results = append(published.results, correction)
	}
	if effects.DataLossID != 0 {
		if err := p.store.StartGeneration(effects.DataLossID, effects.ActiveVersion.Has(feature.RequiredFeedGeneration)); err != nil {
			return err
		}
	}
	if effects.FeatureVersion != 0 {
		p.applyFeatureVersion(effects.FeatureVersion, effects.Time)
	}
	if effects.Config != nil {
		p.applyConfig(effects.Config, effects.Time)
	}
	outcomeIndex := len(published.commands)
	if effects.ID != 0 {
		published.commands = append(published.commands, CommandOutcome{ID: effects.ID, Rejection: effects.Rejection})
	}
	return p.applyCommand(effects.Command, effects.Time, func(rejection error) {
		if effects.ID != 0 {
			published.commands[outcomeIndex].Rejection = rejection
		}
	})
}

func (p *publisher) applyFeatureVersion(version uint64, at time.Time) {
	p.store.ApplyFeatureVersion(feature.Version(version))
	for _, observer := range p.observers {
		if versioned, isVersioned := observer.(VersionObserver); isVersioned {
			p.trailing.callMachine(observer, func() { versioned.ApplyFeatureVersion(version, at) })
		}
	}
}

func (p *publisher) applyConfig(settings *config.Config, at time.Time) {
	p.store.SetRetention(settings.Retention)
	for _, observer := range p.observers {
		p.trailing.callMachine(observer, func() { observer.ApplyConfig(settings, at) })
	}
}

// applyCommand passes setRejection the outcome of command, unless that is nil. It returns an error of the verdict store.
func (p *publisher) applyCommand(command *control.Command, at time.Time, setRejection func(error)) error {
	if command == nil {
		return nil
	}
	switch machine := p.machines[command.Machine]; {
	case command.Machine == verdict.TransferMachineName:
		rejection := p.store.ApplyTransferPart(command.Payload)
		if rejection != nil && !errors.Is(rejection, verdict.ErrInvalidTransfer) {
			return rejection
		}
		setRejection(rejection)
	case machine == nil:
		setRejection(fmt.Errorf("no state machine is named %q", command.Machine))
	default:
		p.trailing.callMachine(machine, func() { setRejection(machine.ApplyCommand(command.Payload, at)) })
	}
	return nil
}

func (p *publisher) applyResult(prepared *verdict.PreparedResult) error {
	if err := p.store.AppendPrepared(prepared); err != nil {
		return err
	}
	result, at := prepared.Result, prepared.CommittedAt
	for _, observer := range p.observers {
		p.trailing.callMachine(observer, func() { observer.ApplyResult(result, at) })
	}
	return nil
}

// applyDispute marks the windows of dispute, and then publishes and returns its correction.
func (p *publisher) applyDispute(dispute *control.Dispute, at time.Time) (*cluster.Result, error) {
	correction, err := cluster.DecodeResult(dispute.Correction)
	if err == nil {
		err = p.store.CheckFetched(correction, true)
	}
	if err != nil {
		return nil, err
	}
	for _, disputed := range dispute.Windows {
		// The wrong results may have gone further than the majority's, or have left the epoch out.
		_, lastDecided, err := p.store.GetLastVersions(disputed.Cluster)
		if err != nil {
			return nil, err
		}
		window := api.VersionRange{From: disputed.From, To: max(disputed.To, lastDecided)}
		// A data loss can undo a deletion, which has removed every verdict of the epoch.
		stored, isStored := p.store.FindCluster(disputed.Cluster)
		if !isStored {
			window.From = 1
		}
		correction.Outcome.EndCoverageLoss(disputed.Cluster, stored.UncoveredWindows, window.To)
		if window.From > window.To {
			continue
		}
		if err := p.store.Dispute(disputed.Cluster, window); err != nil {
			return nil, err
		}
		for _, observer := range p.observers {
			p.trailing.callMachine(observer, func() { observer.ApplyDispute(disputed.Cluster, window, at) })
		}
	}
	return correction, p.applyResult(&verdict.PreparedResult{Result: correction, CommittedAt: at})
}

// FreezeMachines returns a function that encodes the current state of each state machine.
func FreezeMachines(machines map[string]StateMachine) (encode func() map[string][]byte) {
	return freezeInStages(machines, nil)
}

// freezeInStages is FreezeMachines, but encode may be called only after the second stage.
func freezeInStages(machines map[string]StateMachine, trailing *trailingCalls) (encode func() map[string][]byte) {
	encoders := map[string]func() []byte{}
	for name, machine := range machines {
		trailing.callMachine(machine, func() { encoders[name] = machine.Freeze() })
	}
	return func() map[string][]byte {
		snapshots := map[string][]byte{}
		for name, encodeState := range encoders {
			snapshots[name] = encodeState()
		}
		return snapshots
	}
}
