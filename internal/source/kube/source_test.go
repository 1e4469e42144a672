package kube

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// singleDiscoveryStore fails every discovery but the first.
type singleDiscoveryStore struct {
	commit.Source
	isDiscovered atomic.Bool
}

func (s *singleDiscoveryStore) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	if s.isDiscovered.Swap(true) {
		return commit.Scope{}, errors.New("the discovery has timed out")
	}
	return s.Source.DiscoverScope(ctx, kinds)
}

func TestInputsOfTheCellAreFollowedWhileTheDiscoveryFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := &versionedCell{status: api.Status{Ready: true}}
		source := Source{Store: &singleDiscoveryStore{Source: kubetest.NewStore()}, Cell: &CellFeed{Cell: cell, Cluster: "eu-1"}}
		connected, err := source.connect(t.Context())
		require.NoError(t, err)
		for _, expected := range []error{context.DeadlineExceeded, errScopeChanged} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*scopeInterval/2)
			require.ErrorIs(t, connected.watchScope(ctx), expected)
			cancel()
			cell.status.FeatureVersion = feature.Release030
		}
	})
}
