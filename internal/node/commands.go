package node

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/replica"
)

// Config returns the newest configuration that the node has published. It is never nil, and must not be modified.
func (n *Node) Config() *config.Config { return n.config.Load() }

// ApplyConfig commits a valid configuration. Every action that is submitted after it returns is judged by it.
func (n *Node) ApplyConfig(ctx context.Context, applied *config.Config) error {
	return waitForCallback(ctx, func(done func(error)) { n.ApplyConfigAsync(applied, done) })
}

// ApplyConfigAsync is ApplyConfig with a callback.
func (n *Node) ApplyConfigAsync(applied *config.Config, done func(error)) {
	n.startOperation(func(done func(error)) { n.commands.proposeJSON(control.CommandConfigure, applied, done) }, done)
}

// Propose commits payload for the extension of that name, and returns once this node has applied it.
func (n *Node) Propose(ctx context.Context, extensionName string, payload []byte) error {
	return waitForCallback(ctx, func(done func(error)) { n.ProposeAsync(extensionName, payload, done) })
}

// ProposeAsync is Propose with a callback.
func (n *Node) ProposeAsync(extensionName string, payload []byte, done func(error)) {
	n.startOperation(func(done func(error)) {
		if n.options.Extensions[extensionName] == nil {
			done(fmt.Errorf("%w: no extension is named %q", ErrInvalid, extensionName))
			return
		}
		n.commands.propose(&control.Command{Kind: control.CommandExtension, Name: extensionName, Payload: payload}, done)
	}, done)
}

// ProposeEvaluatorCommand commits payload as input of the next cut, and returns once this node has evaluated that
// cut and published its result.
func (n *Node) ProposeEvaluatorCommand(ctx context.Context, payload []byte) error {
	command := &control.Command{Kind: control.CommandEvaluator, Payload: payload}
	if err := n.runOperation(ctx, func(done func(error)) { n.commands.propose(command, done) }); err != nil {
		return err
	}
	return n.runOperation(ctx, n.commands.waitForPendingInput)
}

// commands proposes the control entries that are neither cuts nor results.
type commands struct {
	*environment
	freshness *freshness
	gossip    *gossip
	// isProposing is set while a command of runTick is outstanding.
	isProposing bool
}

func (c *commands) proposeJSON(kind control.CommandKind, value any, done func(error)) {
	payload, err := json.Marshal(value)
	if err != nil {
		done(fmt.Errorf("%w: %w", ErrInvalid, err))
		return
	}
	c.propose(&control.Command{Kind: kind, Payload: payload}, done)
}

func (c *commands) propose(command *control.Command, done func(error)) {
	if len(command.Payload) > control.MaxCommandBytes {
		done(fmt.Errorf("%w: the payload has %d bytes, and the limit is %d", ErrInvalid, len(command.Payload), control.MaxCommandBytes))
		return
	}
	command.ID = c.Random.Uint64()
	data := control.EncodeEntry(&control.Entry{Time: c.gossip.getCellTime(), Command: command})
	// An entry that cannot be applied would stop every node permanently.
	if _, err := new(control.NewState()).ApplyEncoded(data); err != nil {
		done(fmt.Errorf("%w: %w", ErrInvalid, err))
		return
	}
	c.log.Propose(replica.ControlGroup, data, func(index uint64, err error) {
		if err != nil {
			done(err)
			return
		}
		c.freshness.waitUntil(func() bool { return c.freshness.published.Indexes[replica.ControlGroup] >= index }, done)
	})
}

// waitForPendingInput waits for the cut that takes the commands which the node has applied so far.
func (c *commands) waitForPendingInput(done func(error)) {
	if !c.freshness.isCaughtUp.Load() {
		done(errCatchingUp)
		return
	}
	cutNumber := c.pipeline.GetState().LastCut.Number
	if c.pipeline.GetState().HasPendingInput() {
		cutNumber++
	}
	c.freshness.waitUntil(func() bool { return min(c.freshness.published.CutNumber, c.pipeline.GetEvaluatedCut()) >= cutNumber }, done)
}

// runTick lets the control leader fix the routing of a new cell, and activate a feature version.
func (c *commands) runTick() {
	if c.isProposing || !c.log.GetLeadership(replica.ControlGroup).IsLocal {
		return
	}
	propose := func(kind control.CommandKind, value any) {
		c.isProposing = true
		c.proposeJSON(kind, value, func(error) { c.isProposing = false })
	}
	if state := c.pipeline.GetState(); state.Routing == nil {
		propose(control.CommandForm, c.options.Routing)
	} else if next := state.FeatureVersion + 1; c.isSupportedByEveryMember(next) {
		propose(control.CommandActivate, next)
	}
}

func (c *commands) isSupportedByEveryMember(version uint64) bool {
	return c.options.FeatureVersion >= version &&
		1+c.gossip.countPeers(func(peer *report) bool { return peer.FeatureVersion >= version }) >= len(c.gossip.members)
}
