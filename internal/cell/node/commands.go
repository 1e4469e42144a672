package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

type revisedConfig struct {
	*config.Config
	Revision uint64
}

// Config returns the newest configuration that the node has published. It is never nil, and must not be modified.
func (n *Node) Config() *config.Config { return n.config.Load().Config }

// GetRevisedConfig returns Config with its revision, which is 0 until the node has loaded its state.
func (n *Node) GetRevisedConfig() (*config.Config, uint64) {
	current := n.config.Load()
	return current.Config, current.Revision
}

// GetFeatureVersion returns the active feature version. Unlike that in the health, it is up to date after ConfirmRead.
func (n *Node) GetFeatureVersion() feature.Version {
	return feature.Version(max(n.featureVersion.Load(), control.FirstFeatureVersion))
}

// ApplyConfig replaces the configuration of expectedRevision with a valid one, or returns ErrRejected. So a request
// that was abandoned cannot undo a later one. Every action that is submitted after it returns is evaluated under applied.
// It also succeeds if the configuration equals applied already, so that it can be repeated on another node.
func (n *Node) ApplyConfig(ctx context.Context, applied *config.Config, expectedRevision uint64) error {
	return waitForCallback(ctx, func(done func(error)) { n.ApplyConfigAsync(applied, expectedRevision, done) })
}

// ApplyConfigAsync is ApplyConfig with a callback.
func (n *Node) ApplyConfigAsync(applied *config.Config, expectedRevision uint64, done func(error)) {
	document, err := json.Marshal(applied)
	n.startOperation(func(done func(error)) {
		if err != nil {
			done(fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		// A node of an older release would ignore what it does not know, and evaluate differently.
		if required := findFeatureVersion(applied); required > uint64(n.GetFeatureVersion()) {
			done(fmt.Errorf("%w: the configuration needs feature version %d, which is active only once every node is upgraded", ErrRejected, required))
			return
		}
		entry := &control.Entry{Configure: &control.Configure{ExpectedRevision: expectedRevision, Config: document}}
		n.commands.propose(entry, len(document), func(err error) {
			current := n.config.Load()
			if errors.Is(err, control.ErrConflict) && isEncodedAs(current.Config, document) {
				err = nil
			}
			if err != nil {
				done(err)
				return
			}
			n.freshness.waitUntil(func() bool { return n.isInEveryLog(current.Revision) }, done)
		})
	}, done)
}

// findFeatureVersion returns the first feature version in which every node understands settings. A release that adds
// a setting adds a case here.
func findFeatureVersion(settings *config.Config) (version uint64) {
	if settings.Archive != (config.Archive{}) {
		version = uint64(feature.Archive)
	}
	names := slices.Collect(maps.Keys(settings.Rules))
	for _, own := range settings.OwnRules {
		names = append(names, own.Name)
	}
	for _, exception := range settings.Exceptions {
		names = append(names, exception.Rule)
	}
	for _, name := range names {
		if rule := rules.Find(name); rule != nil {
			version = max(version, uint64(rule.FeatureVersion))
		}
	}
	return version
}

func isEncodedAs(settings *config.Config, document []byte) bool {
	encoded, err := json.Marshal(settings)
	return err == nil && bytes.Equal(encoded, document)
}

func (n *Node) isInEveryLog(revision uint64) bool {
	return !slices.ContainsFunc(n.pipeline.ListLogStates(), func(log pipeline.LogState) bool { return log.GetRevision() < revision })
}

// Propose commits payload for the state machine of that name, and returns once this node has applied it. The error
// of the state machine comes with ErrRejected.
func (n *Node) Propose(ctx context.Context, machineName string, payload []byte) error {
	return waitForCallback(ctx, func(done func(error)) { n.ProposeAsync(machineName, payload, done) })
}

// ProposeAsync is Propose with a callback.
func (n *Node) ProposeAsync(machineName string, payload []byte, done func(error)) {
	n.startOperation(func(done func(error)) {
		if n.options.StateMachines[machineName] == nil && machineName != verdict.TransferMachineName {
			done(fmt.Errorf("%w: no state machine is named %q", ErrInvalid, machineName))
			return
		}
		n.commands.propose(&control.Entry{Command: &control.Command{Machine: machineName, Payload: payload}}, len(payload), done)
	}, done)
}

// commands proposes the control entries for whose outcome a caller waits.
type commands struct {
	*environment
	freshness *freshness
	clock     *cellClock
	// outcomes has a key for the ID of each open proposal. The value is nil until the entry is published.
	outcomes map[uint64]*pipeline.CommandOutcome
}

func (c *commands) propose(entry *control.Entry, payloadBytes int, done func(error)) {
	if payloadBytes > control.MaxCommandBytes {
		done(fmt.Errorf("%w: the payload has %d bytes, and the limit is %d", ErrInvalid, payloadBytes, control.MaxCommandBytes))
		return
	}
	id := c.Random.Uint64() | 1
	c.outcomes[id] = nil
	finish := func(err error) {
		outcome := c.outcomes[id]
		delete(c.outcomes, id)
		switch {
		case err != nil:
		case outcome == nil:
			err = errCatchingUp // A peer's checkpoint has taken the node past the entry.
		case outcome.Rejection != nil:
			err = fmt.Errorf("%w: %w", ErrRejected, outcome.Rejection)
		}
		done(err)
	}
	// Only a node that has caught up knows the cell's time.
	c.freshness.waitUntil(func() bool { return true }, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		entry.ID = id
		entry.Time = c.clock.getTime()
		c.log.Propose(replica.ControlGroup, control.EncodeEntry(entry), func(index uint64, err error) {
			if err != nil {
				finish(err)
				return
			}
			c.freshness.waitUntil(func() bool { return c.tracker.IsApplied(replica.ControlGroup, index) }, finish)
		})
	})
}

// recordOutcomes keeps the first outcome of an entry that has committed twice: the second copy fails its own
// compare-and-set.
func (c *commands) recordOutcomes(published []pipeline.CommandOutcome) {
	for _, outcome := range published {
		if known, isOpen := c.outcomes[outcome.ID]; isOpen && known == nil {
			c.outcomes[outcome.ID] = &outcome
		}
	}
}
