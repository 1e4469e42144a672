package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

const ownerCheckInterval = time.Second

func isMisdirected(err error) bool {
	_, isMisdirected := errors.AsType[*fleet.MisdirectedError](err)
	return isMisdirected
}

// checkAlertOwner redirects a query for another cell's cluster, because an empty list would read as all-clear.
// A former owner keeps the alerts that it raised, and answers if one of them matches.
func (s *Server) checkAlertOwner(ctx context.Context, store *verdict.Store, query api.AlertQuery) error {
	if query.Cluster == "" || query.AllowAnyOwner {
		return nil
	}
	refusal := s.options.Ownership.CheckRead(query.Cluster)
	isSelected := func(state verdict.ClusterState) bool { return action.SelectsCluster(query.Cluster, state.Cluster) }
	if refusal == nil || !isMisdirected(refusal) && slices.ContainsFunc(store.Clusters(), isSelected) {
		return nil
	}
	query.Limit, query.Newest = 1, 0
	_, err := scanAlerts(ctx, store, query, func(uint64, []byte) error {
		refusal = nil
		return nil
	})
	return cmp.Or(err, refusal)
}

// cancelAfterMove returns a context that ends once another cell owns query.Cluster, so that its follower reconnects and is
// redirected.
func (s *Server) cancelAfterMove(ctx context.Context, query api.AlertQuery) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if query.Cluster != "" && !query.AllowAnyOwner && !s.options.Ownership.OwnsAllClusters() {
		go func() {
			defer cancel()
			_ = wait.PollUntilContextCancel(ctx, ownerCheckInterval, false, func(context.Context) (bool, error) {
				return isMisdirected(s.options.Ownership.CheckRead(query.Cluster)), nil
			})
		}()
	}
	return ctx, cancel
}
