package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/stats"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	healthCheckInterval = 200 * time.Millisecond
	// memberTimeout is how long the selected member may fail to answer while another one answers.
	memberTimeout = time.Second
)

// member has a client of its own. One client of all members would send a share of its requests to a frozen member until its
// keep-alive fails, and gRPC permits no interval below 10 s for that.
type member struct {
	endpoint string
	client   *clientv3.Client
	// answeredAt is the time of the last successful health check. memberSet.mutex guards it.
	answeredAt time.Time
	set        *memberSet
}

// HandleConn implements stats.Handler. gRPC calls it before it uses a connection.
func (m *member) HandleConn(_ context.Context, event stats.ConnStats) {
	m.set.mutex.Lock()
	defer m.set.mutex.Unlock()
	if _, isNew := event.(*stats.ConnBegin); isNew && m == m.set.selected {
		m.set.connectionCount.Add(1)
	}
}

// The other methods of stats.Handler have no effect.
func (*member) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*member) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (*member) HandleRPC(context.Context, stats.RPCStats)                         {}

// memberSet sends all requests to one member, and selects another if only that one answers.
type memberSet struct {
	members    []*member
	stopChecks context.CancelFunc
	checks     sync.WaitGroup
	// connectionCount counts the selections, and the new connections of the selected member.
	connectionCount atomic.Int64

	mutex    sync.Mutex
	selected *member
	// selection ends when selected changes.
	selection    context.Context
	endSelection context.CancelFunc
}

// newMemberSet checks the health of each member by reading healthKey.
func newMemberSet(options Options, healthKey string) (*memberSet, error) {
	if len(options.Endpoints) == 0 {
		return nil, clientv3.ErrNoAvailableEndpoints
	}
	ctx, stopChecks := context.WithCancel(context.Background())
	s := &memberSet{stopChecks: stopChecks}
	for _, endpoint := range options.Endpoints {
		added := &member{endpoint: endpoint, set: s}
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: options.TLS, DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: commit.ContactTimeout, Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithStatsHandler(added), grpc.WithChainUnaryInterceptor(limitResponseSize)},
		})
		if err != nil {
			return nil, errors.Join(fmt.Errorf("create the client of etcd at %s: %w", endpoint, err), s.close())
		}
		added.client, s.members = client, append(s.members, added)
	}
	s.mutex.Lock()
	s.selectMember(s.members[0])
	s.mutex.Unlock()
	if len(s.members) == 1 {
		return s, nil
	}
	for _, m := range s.members {
		s.checks.Go(func() {
			wait.UntilWithContext(ctx, func(ctx context.Context) { s.checkHealth(ctx, m, healthKey) }, healthCheckInterval)
		})
	}
	return s, nil
}

// limitResponseSize ends a request whose response exceeds a page with codes.ResourceExhausted. It does not apply to watches.
func limitResponseSize(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.MaxCallRecvMsgSize(commit.MaxPageBytes))...)
}

func (s *memberSet) selectMember(m *member) {
	s.connectionCount.Add(1)
	s.selected = m
	s.selection, s.endSelection = context.WithCancel(context.Background())
}

// checkHealth makes a linearizable read, which a member that is cut off from its leader fails too.
func (s *memberSet) checkHealth(ctx context.Context, m *member, key string) {
	ctx, cancel := context.WithTimeout(ctx, commit.ContactTimeout)
	defer cancel()
	if _, err := m.client.Get(ctx, key, clientv3.WithCountOnly()); err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m.answeredAt = time.Now()
	isDisconnected := s.selected.client.ActiveConnection().GetState() != connectivity.Ready
	if m != s.selected && (isDisconnected || time.Since(s.selected.answeredAt) > memberTimeout) {
		s.endSelection()
		s.selectMember(m)
	}
}

// runRequest calls request with the client of the selected member, and again if another is selected before it has succeeded.
func (s *memberSet) runRequest(ctx context.Context, request func(context.Context, *clientv3.Client) error) error {
	for {
		s.mutex.Lock()
		client, selection := s.selected.client, s.selection
		s.mutex.Unlock()
		requestContext, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(selection, cancel)
		err := request(requestContext, client)
		stop()
		cancel()
		if err == nil || ctx.Err() != nil || selection.Err() == nil {
			return err
		}
	}
}

func (s *memberSet) readKeys(ctx context.Context, key string, options ...clientv3.OpOption) (response *clientv3.GetResponse, err error) {
	err = s.runRequest(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
		response, err = client.Get(ctx, key, options...)
		return err
	})
	return response, err
}

func (s *memberSet) close() (err error) {
	s.stopChecks()
	s.checks.Wait()
	for _, m := range s.members {
		err = errors.Join(err, m.client.Close())
	}
	return err
}
