package kube

import (
	"context"
	"errors"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// errReconnected ends the watches before the first batch that can have an event from a new connection.
var errReconnected = errors.New("the store has a new connection")

// reconnectingStore is a commit.Source whose requests continue on a new connection without an error. That connection can reach
// a store that was restored from a backup, however short the outage was.
type reconnectingStore interface {
	// CountConnections increases before a new connection delivers anything.
	CountConnections() int64
}

func countConnections(store commit.Source) int64 {
	if reconnecting, canReconnect := store.(reconnectingStore); canReconnect {
		return reconnecting.CountConnections()
	}
	return 0
}

// verifyAfterReconnection compares s with the store, if that has had a new connection since the last comparison or the start of the load.
func (s *state) verifyAfterReconnection(ctx context.Context) error {
	store := s.connection.Store
	count := countConnections(store)
	if count == s.connectionCount {
		return nil
	}
	var digests []commit.Digest
	for _, kind := range s.listFollowedKinds() {
		digest, err := readDigest(ctx, store, kind, s.revision)
		if err != nil {
			return err
		}
		digests = append(digests, digest)
	}
	if _, err := s.verifyDigests(digests, s.revision+1); err != nil {
		return err
	}
	s.connectionCount = count
	return s.verifyWitness(ctx)
}
