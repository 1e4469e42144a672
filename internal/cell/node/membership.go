package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/revision"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// namePattern admits DNS names, because a node's certificate must hold its name.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)

// ValidateName checks the name of a node.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("node name %q does not match %s", name, namePattern)
	}
	return nil
}

// ValidateMember checks the name and the peer address of a node.
func ValidateMember(name, address string) error {
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return fmt.Errorf("peer address %q of node %q is not HOST:PORT", address, name)
	}
	return ValidateName(name)
}

// AddMember adds a node to the cell. It starts as a learner, and votes once it has caught up. It fails with
// ErrRejected if the membership would change, and no longer has expectedVersion.
func (n *Node) AddMember(ctx context.Context, name, address string, expectedVersion uint64) error {
	return waitForCallback(ctx, func(done func(error)) { n.AddMemberAsync(name, address, expectedVersion, done) })
}

// AddMemberAsync is AddMember with a callback.
func (n *Node) AddMemberAsync(name, address string, expectedVersion uint64, done func(error)) {
	n.startOperation(func(done func(error)) {
		if err := ValidateMember(name, address); err != nil {
			done(fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		n.log.AddMember(name, address, expectedVersion, done)
	}, done)
}

// RemoveMember removes a node from the cell, and takes expectedVersion as AddMember does.
func (n *Node) RemoveMember(ctx context.Context, name string, expectedVersion uint64) error {
	return waitForCallback(ctx, func(done func(error)) { n.RemoveMemberAsync(name, expectedVersion, done) })
}

// RemoveMemberAsync is RemoveMember with a callback.
func (n *Node) RemoveMemberAsync(name string, expectedVersion uint64, done func(error)) {
	n.startOperation(func(done func(error)) {
		if err := checkRemoval(n.GetHealth().Members, name); err != nil {
			done(err)
			return
		}
		n.log.RemoveMember(name, expectedVersion, done)
	}, done)
}

// checkRemoval refuses to give up a whole copy of the history while another member still has to fetch one.
func checkRemoval(members []api.Member, name string) error {
	if !slices.ContainsFunc(members, func(member api.Member) bool { return member.Name == name && member.Phase == api.PhaseServing }) {
		return nil
	}
	for _, member := range members {
		if member.Phase == api.PhaseRepairing {
			return fmt.Errorf("%w: node %s is still fetching older history; remove %s once it is %s", ErrUnavailable, member.Name, name, api.PhaseServing)
		}
	}
	return nil
}

// Shutdown runs replica.Set.Shutdown, after Drain and before the loop stops. It lets the node return from a reboot
// while a peer is down.
func (n *Node) Shutdown(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replica.ShutdownTimeout)
	defer cancel()
	return waitForCallback(ctx, func(done func(error)) {
		n.Loop.Post(func() { n.log.Shutdown(func() { done(nil) }) })
	})
}

// recoveryRevisionLifetime is how long ForceRecovery accepts a revision after the node has reported it.
const recoveryRevisionLifetime = 10 * time.Second

// getRecoveryRevision returns the sum of waitID and the time in milliseconds, because a node that waits has no log with
// a revision. The revision of another wait or node therefore reads as expired.
func (n *Node) getRecoveryRevision(waitID uint64) uint64 {
	return waitID + uint64(n.Clock.Now().UnixMilli())
}

// ForceRecovery makes the node stop waiting for its awaited peers. If its disk has lost writes, acknowledged actions
// that only those peers hold are lost. expectedRevision must be a recent revision of the current wait.
func (n *Node) ForceRecovery(ctx context.Context, expectedRevision uint64) error {
	return n.runOperation(ctx, func(done func(error)) {
		current := n.getRecoveryRevision(n.log.GetWaitID())
		if expectedRevision > current || current-expectedRevision > uint64(recoveryRevisionLifetime.Milliseconds()) {
			done(&revision.MismatchError{Subject: "the node's recovery", Current: current, Expected: expectedRevision})
			return
		}
		err := n.log.ForceRecovery()
		if errors.Is(err, replica.ErrRecentWait) {
			err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		} else if err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		done(err)
	})
}
