package main

import (
	"context"
	"fmt"
	"math"
	"net/rpc"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

// The values of --sender.
const (
	senderAgents = "agents"
	senderRelay  = "relay"
	senderHTTP   = "http"
)

const (
	// maxConnectingClients keeps the handshakes from delaying a load that other processes already send.
	maxConnectingClients = 16
	connectTimeout       = time.Minute
	// Above maxClientsWithIdleConnections, the connections that found the leader would use up the file descriptors.
	maxClientsWithIdleConnections = 1000
	reservedDescriptorCount       = 256
	// An agent can have a stream and a readiness probe open on each node.
	connectionsPerNode = 2
)

// agent sends the batches of one cluster, or those of all clusters of a relay.
type agent interface {
	load.Sender
	GetBatchInterval(cluster string) time.Duration
	// connect returns once the agent has a stream to the leader, as one that has been running does.
	connect(ctx context.Context, cluster string) error
}

// agentClients gives each cluster a client, as its agent would have. One shared stream would save the cell system calls.
type agentClients map[string]agent

func (c agentClients) SendBatch(ctx context.Context, batch client.Batch) error {
	return c[batch.Cluster].SendBatch(ctx, batch)
}

func (c agentClients) GetBatchInterval(cluster string) time.Duration {
	return c[cluster].GetBatchInterval(cluster)
}

// buildSender returns the sender of the load, and a function that connects it just before the load starts.
func (b *benchmark) buildSender(ctx context.Context) (sender load.Sender, connect func(context.Context) error, err error) {
	o := &b.load.Options
	switch {
	case b.senderKind == senderHTTP:
		plain := newHTTPSender(b.target.clientOptions, b.hedgeDelay)
		return plain, func(ctx context.Context) error {
			// Every run then starts alike, whichever node was elected.
			index, err := b.target.findControlLeader(ctx)
			plain.firstIndex.Store(int64(index))
			return err
		}, nil
	// With one client, bulk batches share a congestion window.
	case b.senderKind == senderAgents && (b.backlogCount > 0 || o.Pregenerate > 0 && o.Compress):
		return b.target.client, func(context.Context) error { return nil }, nil
	}
	agentsPerProcess, err := b.computeAgentsPerProcess()
	if err != nil {
		return nil, nil, err
	}
	settings := AgentSettings{
		Servers: b.target.clientOptions.Servers, CAFile: b.cell.caFile, TokenFile: b.cell.tokenFile, IsFleet: b.isFleet,
		ClosesIdleConnections: !o.Relay && len(b.fleet.Clusters) > maxClientsWithIdleConnections,
	}
	if local := b.target.local; local != nil && local.Credentials != nil {
		settings.CAFile, settings.TokenFile = local.Credentials.AuthorityFile, local.Credentials.AdminTokenFile
	}
	clients, relays := agentClients{}, map[bool]agent{}
	// firstClusters has one cluster of each client.
	var firstClusters []string
	// process is nil for the first agents, which have the largest clusters.
	var process *rpc.Client
	for _, cluster := range b.fleet.Clusters {
		if clients[cluster.Name] = relays[cluster.HasRelease]; clients[cluster.Name] != nil {
			continue
		}
		if len(firstClusters) > 0 && len(firstClusters)%agentsPerProcess == 0 {
			if process, err = startAgentProcess(ctx); err != nil {
				return nil, nil, err
			}
		}
		if process != nil {
			clients[cluster.Name] = &remoteAgent{process: process, settings: settings}
		} else if clients[cluster.Name], err = newLocalAgent(b.target.clientOptions, settings); err != nil {
			return nil, nil, err
		}
		if firstClusters = append(firstClusters, cluster.Name); o.Relay {
			relays[cluster.HasRelease] = clients[cluster.Name]
		}
	}
	return clients, func(ctx context.Context) error { return clients.connectAgents(ctx, firstClusters) }, nil
}

// computeAgentsPerProcess returns --agents-per-process, or the number of agents for which a process has file descriptors.
func (b *benchmark) computeAgentsPerProcess() (int, error) {
	if b.agentsPerProcess > 0 && !b.load.Options.Relay {
		return b.agentsPerProcess, nil
	}
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return max(2, (int(min(limit.Cur, math.MaxInt32))-reservedDescriptorCount)/(connectionsPerNode*len(b.target.nodes))), err
}

func (c agentClients) connectAgents(ctx context.Context, clusters []string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var connecting errgroup.Group
	connecting.SetLimit(maxConnectingClients)
	for _, cluster := range clusters {
		connecting.Go(func() error { return c[cluster].connect(ctx, cluster) })
	}
	if err := connecting.Wait(); err != nil {
		return fmt.Errorf("connect %d clients within %v: %w", len(clusters), connectTimeout, err)
	}
	return nil
}

// localAgent is an agent in this process.
type localAgent struct {
	*client.Client
	settings AgentSettings
}

func newLocalAgent(options client.Options, settings AgentSettings) (localAgent, error) {
	if settings.ClosesIdleConnections {
		options.Logger = nil // Thousands of agents would each warn of the same outage.
	}
	created, err := client.New(options)
	return localAgent{created, settings}, err
}

func (a localAgent) connect(ctx context.Context, cluster string) error {
	// An empty batch is never redirected, so a query finds the cluster's cell first. If a move fails it, the first action does.
	if a.settings.IsFleet {
		_, _ = a.ClusterStatus(ctx, cluster)
	}
	for range len(a.settings.Servers) + 1 {
		if err := a.SendBatch(ctx, client.Batch{Cluster: cluster}); err != nil {
			return err
		}
	}
	if !a.settings.ClosesIdleConnections {
		return nil
	}
	// The client knows the leader now, and opens only the stream to it again.
	a.Close()
	return a.SendBatch(ctx, client.Batch{Cluster: cluster})
}
