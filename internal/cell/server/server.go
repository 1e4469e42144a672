// Package server serves the HTTP API of one node.
//
// To add an endpoint, add its handler in a file of its own, a row to listRoutes and a path to
// api/openapi.yaml. A handler returns an error only before it has written anything; errors.go maps the error to
// a status code. Authentication, cross-origin protection and metrics apply to every row. A token with a scope is
// refused unless scope.go lists the route.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/cell/changes"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/query"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
)

const (
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds the client's, so that the client is the side that closes an idle connection.
	idleTimeout     = time.Minute
	shutdownTimeout = 2 * time.Second
)

// Node is the part of *node.Node that the handlers use.
type Node interface {
	Operations
	CheckOverload() error
	CheckConfigGrowth(ctx context.Context, settings *config.Config) error
	IsSaturated() bool
	OpenBody(key ingest.BodyKey) *ingest.OpenBody
	Submit(ctx context.Context, request *ingest.Request) error
	SubmitAsync(request *ingest.Request, done func(error))
	Status() api.Status
	GetClusterStatus(name string) api.Status
	Ready() bool
	IsHistoryAtRisk() bool
	IsControlLeader() bool
	WaitForControlLeadership(ctx context.Context) error
	ControlProofAge() time.Duration
	ConfirmRead(ctx context.Context) error
	GetCellTime() time.Time
	ReadLedger(ctx context.Context, name string, read func(epoch string, current *ledger.Ledger)) error
	fleet.Node
}

// Options configures a Server. Only Node is required.
type Options struct {
	Node Node
	// Tokens, if set, turns on authentication.
	Tokens *security.TokenSet
	// AllowAnyHost turns off the DNS rebinding protection of a server without Tokens.
	AllowAnyHost bool
	// Ownership must be the state machine that Node runs. The default owns every cluster.
	Ownership *fleet.Ownership
	// Leases must be the state machine that Node runs.
	Leases *lease.Table
	// CellCredentials are those of this node in calls to other cells. Its authorities also verify their nodes.
	CellCredentials fleet.Credentials
	// CheckSecrets, unless it is nil, refuses a configuration that names a secret which this node lacks.
	CheckSecrets func(*config.Config) error
	// Incidents must be the state machine that Node runs.
	Incidents *incident.Tracker
	// Changes must be the state machine that Node runs. If it is nil, no write is recorded.
	Changes *changes.History
	// Mover and FleetView are those of the service. If they are nil, the server makes its own.
	Mover     *fleet.Mover
	FleetView *fleet.View
	// Archive is that of the service, or nil.
	Archive Archive
	// ConfirmActions, unless it is nil, must succeed between the commit of actions and their acknowledgement.
	ConfirmActions func(context.Context) error
	// PrepareRemoval, unless it is nil, calls done once the member name has finished its notifications.
	PrepareRemoval func(name string, done func())
	// IsContended, unless it is nil, reports whether other processes compete for the node's cores.
	IsContended func() bool
	// Registry gets the server's metrics and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
}

// Server is the http.Handler of the API.
type Server struct {
	options     Options
	node        Node
	mux         *http.ServeMux
	reader      *query.Reader
	crossOrigin http.CrossOriginProtection
	fleetView   *fleet.View
	mover       *fleet.Mover
	assignments *fleet.AssignmentQueue

	bodyBudget         bodyBudget
	pacer              batchPacer
	readBarrier        sharedBarrier
	controlBarrier     sharedBarrier
	actionBarrier      sharedBarrier
	decompressionSlots *semaphore.Weighted
	uploads            uploadQueue
	encoders           *encoderQueue
	querySlots         *semaphore.Weighted
	followerCount      atomic.Int64
	slowReaderCount    atomic.Int64
	slowReaderBytes    atomic.Int64
	backlogScans       backlogScans
	downloadCount      atomic.Int64
	historyQueryCount  atomic.Int64
	timelines          timelineCache
	fleetRequestCount  atomic.Int64
	signInCount        atomic.Int64
	requestCounter     *prometheus.CounterVec
}

// New returns a server.
func New(options Options) *Server {
	options.Ownership = cmp.Or(options.Ownership, fleet.NewOwnership("", api.CellMap{}))
	options.Incidents = cmp.Or(options.Incidents, incident.NewTracker())
	options.Leases = cmp.Or(options.Leases, lease.NewTable())
	options.Registry = cmp.Or(options.Registry, prometheus.NewRegistry())
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{
		options:            options,
		node:               options.Node,
		pacer:              batchPacer{targetRate: batchRatePerCore * float64(runtime.GOMAXPROCS(0)), isContended: options.IsContended},
		reader:             &query.Reader{Node: options.Node, Ownership: options.Ownership, Incidents: options.Incidents, Leases: options.Leases, Archive: options.Archive},
		mux:                http.NewServeMux(),
		fleetView:          options.FleetView,
		mover:              options.Mover,
		encoders:           newEncoderQueue(runtime.GOMAXPROCS(0), func() bool { return options.Node.IsSaturated() }),
		decompressionSlots: semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxDecompressions))),
		querySlots:         semaphore.NewWeighted(maxConcurrentQueries),
		backlogScans:       backlogScans{slots: semaphore.NewWeighted(maxBacklogScans)},
	}
	if s.mover == nil {
		s.fleetView = fleet.NewView(options.Ownership, options.CellCredentials)
		moverOptions := fleet.NewHostOptions(s.fleetView)
		moverOptions.Node, moverOptions.Ownership, moverOptions.Incidents, moverOptions.Leases = options.Node, options.Ownership, options.Incidents, options.Leases
		s.mover = fleet.NewMover(moverOptions)
	}
	s.assignments = fleet.NewAssignmentQueue(s.mover)
	s.registerMetrics()
	for _, route := range s.listRoutes() {
		if isRecorded(route) {
			route.handle = s.recordRequest(route.handle)
		}
		s.mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) { s.serveRoute(w, r, route) })
	}
	return s
}

// Serve answers requests on listener until ctx ends, and then ends the open requests.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	httpServer := &http.Server{
		Handler:           s,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          newConnectionLog(s.options.Logger),
	}
	go s.watchLimits(ctx)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- httpServer.Serve(listener) }()
	defer httpServer.Close()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	_ = httpServer.Shutdown(shutdownCtx) // Close ends the connections that outlast the timeout.
	return nil
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if err := s.checkBrowserRequest(r); err != nil {
		s.writeError(w, r, err)
		return
	}
	s.mux.ServeHTTP(w, r)
}

func (s *Server) serveRoute(w http.ResponseWriter, r *http.Request, route route) {
	r, err := s.authorizeRequest(w, r, route.access)
	if err == nil {
		w, r, err = applyScope(w, r)
	}
	if err == nil {
		err = s.exchangeGrants(w, r, route.access)
	}
	if err == nil {
		err = route.handle(w, r)
	}
	code := http.StatusOK
	if err != nil {
		code = s.writeError(w, r, err)
	}
	s.countRequest(route, code)
}
