package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// interceptor runs in place of a blocking method of a node. call runs the method.
type interceptor func(method string, call func() error) error

// testNode is a real cell of one whose calls a test can delay or fail.
type testNode struct {
	*node.Node
	interceptor atomic.Pointer[interceptor]
	isIsolated  atomic.Bool
	isSaturated atomic.Bool
	// onSaturationCheck runs in each call of IsSaturated.
	onSaturationCheck atomic.Pointer[func()]
	// beforeProofAge runs in the next call of ControlProofAge.
	beforeProofAge atomic.Pointer[func()]
	// transferredBytes counts the verdicts that moves have proposed.
	transferredBytes, statePartCount atomic.Int64
}

func (n *testNode) setInterceptor(intercept interceptor) { n.interceptor.Store(&intercept) }

func (n *testNode) interceptCall(method string, call func() error) error {
	if intercept := n.interceptor.Load(); intercept != nil && *intercept != nil {
		return (*intercept)(method, call)
	}
	return call()
}

func (n *testNode) IsSaturated() bool {
	if hook := n.onSaturationCheck.Load(); hook != nil {
		(*hook)()
	}
	return n.isSaturated.Load() || n.Node.IsSaturated()
}

func (n *testNode) Submit(ctx context.Context, request *ingest.Request) error {
	return n.interceptCall("Submit", func() error { return n.Node.Submit(ctx, request) })
}

func (n *testNode) SubmitAsync(request *ingest.Request, done func(error)) {
	_ = n.interceptCall("SubmitAsync", func() error {
		go func() { done(n.Submit(context.Background(), request)) }()
		return nil
	})
}

func (n *testNode) WaitForControlLeadership(ctx context.Context) error {
	return n.interceptCall("WaitForControlLeadership", func() error { return n.Node.WaitForControlLeadership(ctx) })
}

func (n *testNode) SyncVerdicts(ctx context.Context) error {
	return n.interceptCall("SyncVerdicts", func() error { return n.Node.SyncVerdicts(ctx) })
}

func (n *testNode) ConfirmRead(ctx context.Context) error {
	return n.interceptCall("ConfirmRead", func() error { return n.Node.ConfirmRead(ctx) })
}

func (n *testNode) Propose(ctx context.Context, name string, payload []byte) error {
	if name == verdict.TransferMachineName {
		n.transferredBytes.Add(int64(len(payload)))
	}
	return n.interceptCall("Propose "+name, func() error { return n.Node.Propose(ctx, name, payload) })
}

func (n *testNode) ProposeTransferParts(ctx context.Context, parts []cluster.TransferPart) error {
	n.statePartCount.Add(int64(len(parts)))
	return n.interceptCall("ProposeTransferParts", func() error { return n.Node.ProposeTransferParts(ctx, parts) })
}

func (n *testNode) ProposeLifecycle(ctx context.Context, change cluster.Lifecycle) (ownership cluster.Ownership, err error) {
	err = n.interceptCall(fmt.Sprint("ProposeLifecycle ", change.Kind), func() error {
		ownership, err = n.Node.ProposeLifecycle(ctx, change)
		return err
	})
	return ownership, err
}

func (n *testNode) WithCluster(ctx context.Context, name string, task func(*cluster.Cluster) error) error {
	return n.interceptCall("WithCluster", func() error { return n.Node.WithCluster(ctx, name, task) })
}

func (n *testNode) ControlProofAge() time.Duration {
	if hook := n.beforeProofAge.Swap(nil); hook != nil {
		(*hook)()
	}
	if n.isIsolated.Load() {
		return time.Hour
	}
	return 0
}

// testServer serves a testNode in this process.
type testServer struct {
	*httptest.Server
	handler *Server
	node    *testNode
	client  *client.Client
	// gapTimeout is that of the node, or 0 for the default.
	gapTimeout time.Duration
	// memoryLimitBytes is that of the node, or 0 for the default.
	memoryLimitBytes int64
	// nextStatusBody replaces the next reply of GET /v1/status.
	nextStatusBody atomic.Pointer[string]
}

func (s *testServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/status" {
		if body := s.nextStatusBody.Swap(nil); body != nil {
			_, _ = io.WriteString(w, *body)
			return
		}
	}
	s.handler.ServeHTTP(w, r)
}

func startServer(t *testing.T, options Options) *testServer {
	s := &testServer{Server: httptest.NewUnstartedServer(nil)}
	options.Ownership = fleet.NewOwnership("", api.CellMap{})
	s.start(t, options)
	return s
}

// startCells starts the cells c1 to cN. c1 owns every cluster.
func startCells(t *testing.T, cellCount int) []*testServer {
	return startCellsWithGapTimeout(t, cellCount, node.DefaultGapTimeout)
}

func startCellsWithGapTimeout(t *testing.T, cellCount int, gapTimeout time.Duration) []*testServer {
	servers := startUninitializedCells(t, cellCount, gapTimeout)
	initializeFleet(t, servers...)
	return servers
}

func startUninitializedCells(t *testing.T, cellCount int, gapTimeout time.Duration) []*testServer {
	var servers []*testServer
	var cellMap api.CellMap
	for i := range cellCount {
		servers = append(servers, &testServer{Server: httptest.NewUnstartedServer(nil), gapTimeout: gapTimeout})
		url := "http://" + servers[i].Listener.Addr().String()
		cellMap.Cells = append(cellMap.Cells, api.Cell{Name: fmt.Sprint("c", i+1), Servers: []string{url}, Default: i == 0})
	}
	for i, s := range servers {
		s.start(t, Options{Ownership: fleet.NewOwnership(cellMap.Cells[i].Name, cellMap)})
	}
	return servers
}

func initializeFleet(t *testing.T, servers ...*testServer) {
	t.Helper()
	require.NoError(t, servers[0].handler.mover.InitializeFleet(t.Context()))
	reconcileCells(t, servers...)
}

// reconcileCells does once what a serving node does in the background.
func reconcileCells(t *testing.T, servers ...*testServer) {
	t.Helper()
	for _, s := range servers {
		require.NoError(t, s.handler.mover.Reconcile(t.Context()))
	}
}

func (s *testServer) start(t *testing.T, options Options) {
	directory := t.TempDir()
	machine, err := host.Start(directory, transport.Options{Name: "n1"})
	require.NoError(t, err)
	machine.Platform.VolatilePath = filepath.Join(t.TempDir(), "restart-proof")
	options.Leases, options.Incidents = lease.NewTable(), incident.NewTracker()
	member, err := node.Open(machine.Platform, node.Options{
		Name:             "n1",
		DataDirectory:    directory,
		GapTimeout:       s.gapTimeout,
		MemoryLimitBytes: s.memoryLimitBytes,
		Logger:           slog.New(slog.DiscardHandler),
		OnFailure:        func(err error) { t.Error(err) },
		StateMachines: map[string]node.StateMachine{
			fleet.MachineName: options.Ownership, lease.MachineName: options.Leases, incident.MachineName: options.Incidents,
		},
	})
	require.NoError(t, err)
	s.node = &testNode{Node: member}
	options.Node = s.node
	s.handler = New(options)
	s.Config.Handler = s
	s.Start()
	t.Cleanup(func() {
		s.CloseClientConnections()
		s.Close()
		machine.Stop()
		require.NoError(t, member.Close())
	})
	s.client, err = client.New(client.Options{Servers: []string{s.URL}})
	require.NoError(t, err)
	require.Eventually(t, member.Ready, waitTimeout, pollInterval)
}

// reply is a response with its whole body.
type reply struct {
	code   int
	header http.Header
	body   string
}

// sendRequest makes the request "METHOD /path". headers holds names and values in turn. A transport error is
// returned as the body of a reply with code 0.
func (s *testServer) sendRequest(requestLine string, body io.Reader, headers ...string) reply {
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, s.URL+path, body)
	if err != nil {
		return reply{body: err.Error()}
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := s.Client().Transport.RoundTrip(request)
	if err != nil {
		return reply{body: err.Error()}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{body: err.Error()}
	}
	return reply{response.StatusCode, response.Header, string(content)}
}

func (s *testServer) postActions(lines string, headers ...string) reply {
	return s.sendRequest("POST /v1/actions", strings.NewReader(lines), headers...)
}

// checkActions returns once the actions in lines have their verdicts.
func (s *testServer) checkActions(t *testing.T, lines string) {
	require.NoError(t, s.client.SendBatch(t.Context(), client.Batch{Body: []byte(lines), Encoding: client.EncodingJSON}))
	require.NoError(t, s.node.Node.SyncVerdicts(t.Context()))
}

func requireReply(t *testing.T, actual reply, expectedCode int, expectedText string) {
	t.Helper()
	require.Equal(t, expectedCode, actual.code, actual.body)
	require.Contains(t, actual.body, expectedText)
}

// formatOvercommit returns versions 2n-1 and 2n of cluster. The second over-commits the node node-n.
func formatOvercommit(cluster string, n int) string {
	return fmt.Sprintf(`{"cluster":%[1]q,"version":%[3]d,"put_node":{"name":"node-%[2]d","capacity":{"cpu":1}}}
{"cluster":%[1]q,"version":%[4]d,"actor":"actor-%[2]d","bind":{"pod":"p%[2]d","namespace":"n","node":"node-%[2]d","requests":{"cpu":2}}}
`, cluster, n, 2*n-1, 2*n)
}
