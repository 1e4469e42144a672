package main

import (
	"context"
	"fmt"
	"log"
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
)

// agentClients gives each cluster a client, as its agent would have. One shared stream would save the cell system calls.
type agentClients map[string]*client.Client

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
	clientOptions, err := b.buildAgentOptions(ctx)
	if err != nil {
		return nil, nil, err
	}
	clients, relays := agentClients{}, map[bool]*client.Client{}
	// firstClusters has one cluster of each client.
	var firstClusters []string
	for _, cluster := range b.fleet.Clusters {
		if clients[cluster.Name] = relays[cluster.HasRelease]; clients[cluster.Name] != nil {
			continue
		}
		if clients[cluster.Name], err = client.New(clientOptions); err != nil {
			return nil, nil, err
		}
		if firstClusters = append(firstClusters, cluster.Name); o.Relay {
			relays[cluster.HasRelease] = clients[cluster.Name]
		}
	}
	return clients, func(ctx context.Context) error { return b.connectClients(ctx, clients, firstClusters) }, nil
}

// buildAgentOptions gives the clients only the leader if this process cannot have a connection from each to every node.
func (b *benchmark) buildAgentOptions(ctx context.Context) (client.Options, error) {
	options := b.target.clientOptions
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return options, err
	}
	requiredCount := uint64(len(b.fleet.Clusters)*len(options.Servers) + reservedDescriptorCount)
	if b.load.Options.Relay || requiredCount <= limit.Cur {
		return options, nil
	}
	if b.failover {
		return options, fmt.Errorf("%d agents that fail over need %d open files, but the limit is %d", len(b.fleet.Clusters), requiredCount, limit.Cur)
	}
	log.Printf("warning: the agents use only the leader, and cannot hedge: that needs %d open files, but the limit is %d", requiredCount, limit.Cur)
	index, err := b.target.findControlLeader(ctx)
	options.Servers = options.Servers[index : index+1]
	return options, err
}

func (b *benchmark) connectClients(ctx context.Context, clients agentClients, clusters []string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var connecting errgroup.Group
	connecting.SetLimit(maxConnectingClients)
	for _, cluster := range clusters {
		connecting.Go(func() error {
			// An empty batch is never redirected, so a query finds the cluster's cell first. If a move fails it, the first action does.
			if b.isFleet {
				_, _ = clients[cluster].ClusterStatus(ctx, cluster)
			}
			err := connectClient(ctx, clients[cluster], cluster, len(b.target.nodes))
			if err != nil || len(clusters) <= maxClientsWithIdleConnections {
				return err
			}
			// The client knows the leader now, and opens only the stream to it again.
			clients[cluster].Close()
			return clients[cluster].SendBatch(ctx, client.Batch{Cluster: cluster})
		})
	}
	if err := connecting.Wait(); err != nil {
		return fmt.Errorf("connect %d clients within %v: %w", len(clusters), connectTimeout, err)
	}
	return nil
}

// connectClient sends empty batches until the client has a stream to the leader, as an agent that has been running does.
func connectClient(ctx context.Context, connected *client.Client, cluster string, nodeCount int) error {
	for range nodeCount + 1 {
		if err := connected.SendBatch(ctx, client.Batch{Cluster: cluster}); err != nil {
			return err
		}
	}
	return nil
}
