package node

import (
	"context"
	"fmt"
	"net"
	"regexp"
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

// AddMember adds a node to the cell. It starts as a learner, and votes once it has caught up.
func (n *Node) AddMember(ctx context.Context, name, address string) error {
	return waitForCallback(ctx, func(done func(error)) { n.AddMemberAsync(name, address, done) })
}

// AddMemberAsync is AddMember with a callback.
func (n *Node) AddMemberAsync(name, address string, done func(error)) {
	n.startOperation(func(done func(error)) {
		if err := ValidateMember(name, address); err != nil {
			done(fmt.Errorf("%w: %w", ErrInvalid, err))
			return
		}
		n.log.AddMember(name, address, done)
	}, done)
}

// RemoveMember removes a node from the cell.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	return waitForCallback(ctx, func(done func(error)) { n.RemoveMemberAsync(name, done) })
}

// RemoveMemberAsync is RemoveMember with a callback.
func (n *Node) RemoveMemberAsync(name string, done func(error)) {
	n.startOperation(func(done func(error)) { n.log.RemoveMember(name, done) }, done)
}

// ForceRecovery makes the node stop waiting for its awaited peers. If its disk has lost writes, acknowledged actions
// that only those peers hold are lost.
func (n *Node) ForceRecovery(ctx context.Context) error {
	return waitForCallback(ctx, n.ForceRecoveryAsync)
}

// ForceRecoveryAsync is ForceRecovery with a callback.
func (n *Node) ForceRecoveryAsync(done func(error)) {
	n.startOperation(func(done func(error)) {
		err := n.log.ForceRecovery()
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		done(err)
	}, done)
}
