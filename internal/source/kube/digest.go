package kube

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// errHistoryDiverged makes the agent load its cursor again, where it detects a restore of the store.
var errHistoryDiverged = errors.New("the store has other objects than its watches delivered")

func (s *state) GetDigest() uint64 { return s.digest }

func (s *state) updateDigest(kind *commit.Kind, object commit.Object, isDeleted bool) {
	hashes := s.objectHashes[kind.StorageName]
	if hashes == nil {
		hashes = map[xxh3.Uint128]uint64{}
		s.objectHashes[kind.StorageName] = hashes
	}
	key := xxh3.HashString128(object.GetNamespace() + "/" + object.GetName())
	s.digest -= hashes[key]
	if isDeleted {
		delete(hashes, key)
		return
	}
	hashes[key] = commit.HashVersion(object.GetUID(), object.GetResourceVersion())
	s.digest += hashes[key]
}

func (s *state) computeKindDigest(kind *commit.Kind) (sum uint64) {
	for _, hash := range s.objectHashes[kind.StorageName] {
		sum += hash
	}
	return sum
}

// readDigest lists the objects that store has of kind at revision.
func readDigest(ctx context.Context, store commit.Source, kind *commit.Kind, revision int64) (commit.Digest, error) {
	digest := commit.Digest{Kind: kind, Revision: revision}
	err := store.ListObjects(ctx, kind, revision, func(object commit.Object) {
		digest.Sum += commit.HashVersion(object.GetUID(), object.GetResourceVersion())
	})
	return digest, err
}

// verifyDigests verifies those of digests that precede nextRevision, the revision of the next event, and returns the others.
func (s *state) verifyDigests(digests []commit.Digest, nextRevision int64) ([]commit.Digest, error) {
	for ; len(digests) > 0 && digests[0].Revision < nextRevision; digests = digests[1:] {
		if digest := digests[0]; digest.Sum != s.computeKindDigest(digest.Kind) {
			return nil, fmt.Errorf("%w: %s at revision %d", errHistoryDiverged, digest.Kind, digest.Revision)
		}
	}
	return digests, nil
}
