// Package kube implements stream.Source for a Kubernetes cluster. It follows every kind that an adapter reads, including
// the custom kinds that the cluster defines at each revision.
package kube

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/proof"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	scopeInterval = 15 * time.Second
	// unusedVersionTimeout bounds the wait of state.isScopeChanged, in case the change has stalled a watch.
	unusedVersionTimeout = time.Minute
	// servingTimeout is how long an API server may take to serve a definition that is established.
	servingTimeout      = 20 * time.Second
	servingPollInterval = 50 * time.Millisecond
)

var errScopeChanged = errors.New("the own counters, the feature version, the readable kinds or the API server's version changed")

// Source implements stream.Source.
type Source struct {
	// Store is the API server or its etcd.
	Store   commit.Source
	Options adapters.Options
	// Cell, unless it is nil, replaces Options.OwnCounters and Options.FeatureVersion at each connection.
	Cell *CellFeed
	// RecordingDirectory, unless it is empty, has the files of the Recorder. No other process may use it.
	RecordingDirectory string
	// Prover is nil by default. It lowers the API server source's delay from about a second to about 100 ms, and is off because
	// it needs permission to watch most kinds. Set it where that is acceptable and etcd is not reachable. See journal/revision-proof.md.
	Prover *proof.Prover
}

// ReadRevision implements stream.Source.
func (s Source) ReadRevision(ctx context.Context) (int64, error) { return s.Store.ReadRevision(ctx) }

// Connect implements stream.Source.
func (s Source) Connect(ctx context.Context) (stream.Connection, error) { return s.connect(ctx) }

// connect returns nil if the cell has not supplied its inputs. After any other error, only the scope of its result is invalid.
func (s Source) connect(ctx context.Context) (*connection, error) {
	if s.Cell != nil {
		inputs, err := s.Cell.fetchInputs(ctx)
		if err != nil {
			return nil, err
		}
		s.Options.OwnCounters, s.Options.FeatureVersion = inputs.ownCounters, inputs.featureVersion
	}
	scope, err := s.Store.DiscoverScope(ctx, s.Options.ListKinds())
	connected := &connection{Source: s, scope: scope, discoveredBy: s, discoveredScope: scope}
	connected.discoveredFingerprint = connected.GetFingerprint()
	return connected, err
}

// connection implements stream.Connection.
type connection struct {
	Source
	scope commit.Scope
	// discoveredBy has the agent's own flags, and the next two fields are those of Connect's result. WithFlags keeps all three.
	discoveredBy          Source
	discoveredScope       commit.Scope
	discoveredFingerprint uint64
}

func (c *connection) GetIdentity() string { return c.scope.Identity }

func (c *connection) LoadState(ctx context.Context, revision int64, history stream.History) (stream.State, error) {
	return c.loadState(ctx, revision, history)
}

// listKinds returns the readable kinds that are custom, or those that are not.
func (c *connection) listKinds(isCustom bool) []*commit.Kind {
	return slices.DeleteFunc(c.Options.ListKinds(), func(kind *commit.Kind) bool {
		return kind.IsCustom != isCustom || !c.scope.IsReadable(kind)
	})
}

// watchScope returns once the fingerprint has changed.
func (c *connection) watchScope(ctx context.Context) error {
	return wait.PollUntilContextCancel(ctx, scopeInterval, false, func(ctx context.Context) (bool, error) {
		current, err := c.discoveredBy.connect(ctx)
		if errors.Is(err, stream.ErrUnsupported) {
			return false, errScopeChanged
		}
		if current == nil || ctx.Err() != nil {
			return false, nil
		}
		if err != nil {
			// The etcd source continues while the API server is down, so only the inputs of the cell are compared.
			slog.Warn("cannot determine the readable kinds; continuing with the former ones", "error", err)
			current.scope = c.discoveredScope
		}
		if current.GetFingerprint() != c.discoveredFingerprint {
			return false, errScopeChanged
		}
		return false, nil
	})
}
