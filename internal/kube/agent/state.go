package agent

import (
	"context"

	"github.com/zeebo/xxh3"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/mapping"
)

// storeState is the state of the store at one revision.
type storeState struct {
	mapper *mapping.Mapper
	// objectHashes maps a hash of each object's key to a hash of its UID and resourceVersion.
	objectHashes map[xxh3.Uint128]uint64
	// digest is the sum of the values of objectHashes. It differs between two histories that have diverged.
	digest uint64
}

func loadState(ctx context.Context, source commit.Source, options mapping.Options, scope commit.Scope, revision int64) (*storeState, error) {
	state := &storeState{mapper: mapping.New(options, scope), objectHashes: map[xxh3.Uint128]uint64{}}
	for _, kind := range scope.Kinds {
		err := source.ListObjects(ctx, kind, revision, func(object commit.Object) {
			state.updateDigest(kind, object, false)
			state.mapper.LoadObject(object)
		})
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// applyEvent returns the result of mapping.Mapper.MapEvent.
func (s *storeState) applyEvent(event commit.Event) (mapped *action.Action, needsSnapshot bool) {
	s.updateDigest(event.Kind, event.Object, event.Type == watch.Deleted)
	return s.mapper.MapEvent(event)
}

func (s *storeState) updateDigest(kind *commit.Kind, object commit.Object, isDeleted bool) {
	key := xxh3.HashString128(kind.StorageName + "/" + object.GetNamespace() + "/" + object.GetName())
	s.digest -= s.objectHashes[key]
	if isDeleted {
		delete(s.objectHashes, key)
		return
	}
	hash := xxh3.HashString(string(object.GetUID()) + "/" + object.GetResourceVersion())
	s.objectHashes[key] = hash
	s.digest += hash
}
