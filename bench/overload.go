package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	overloadBatchInterval = 2 * time.Millisecond
	overloadHedgeDelay    = 100 * time.Millisecond
	// maxOverloadBatches bounds the unacknowledged batches, as a connection pool does.
	maxOverloadBatches = 1024
	// The delay before a retry doubles between these bounds. It ignores Retry-After.
	minOverloadRetryDelay, maxOverloadRetryDelay = 50 * time.Millisecond, time.Second
	overloadRequestTimeout                       = 10 * time.Second
	overloadNodesPerCluster                      = 10
)

// overloadOptions describes a further fleet, whose actions a relay posts as mixed batches without the Go client.
type overloadOptions struct {
	clusterCount int
	rate         float64
	duration     time.Duration
	encoding     client.Encoding
}

func (o *overloadOptions) register(flags *pflag.FlagSet) {
	flags.IntVar(&o.clusterCount, "overload-clusters", 3000, "clusters of --disturbance overload")
	flags.Float64Var(&o.rate, "overload-rate", 400_000, "actions per second that --disturbance overload offers")
	flags.DurationVar(&o.duration, "overload-duration", 10*time.Second, "how long --disturbance overload offers them")
	flags.StringVar((*string)(&o.encoding), "overload-encoding", string(client.EncodingJSON), "encoding of --disturbance overload: binary or json")
}

func (o *overloadOptions) validate() error {
	if o.clusterCount <= 0 || o.rate <= 0 || o.duration <= 0 || o.encoding != client.EncodingJSON && o.encoding != client.EncodingBinary {
		return errors.New("--overload-clusters, --overload-rate and --overload-duration must be positive, and --overload-encoding binary or json")
	}
	return nil
}

// prepareOverload sends the initial state of the relay's fleet, and encodes its load.
func (b *benchmark) prepareOverload(ctx context.Context, seed uint64) (*disturbance, error) {
	o := b.disturbanceOptions.overload
	config, err := simulator.NewConfig(simulator.PresetReference)
	if err != nil {
		return nil, err
	}
	config.Seed, config.ClusterPrefix = seed, b.load.GetClusterPrefix()+"relayed-"
	config.ClusterCount, config.NodeCount, config.TenantCount = o.clusterCount, o.clusterCount*overloadNodesPerCluster, 3*o.clusterCount
	config.PodsPerNode = 20
	d := new(disturbance)
	if d.fleet, err = simulator.NewFleet(config); err != nil {
		return nil, err
	}
	log.Print("preparing the overload")
	if err := b.loadInitialState(ctx, d.fleet); err != nil {
		return nil, err
	}
	d.batches, d.actionCount = encodeMixedBatches(d.fleet, o)
	return d, nil
}

// encodeMixedBatches returns one batch for each overloadBatchInterval. Each cluster has a heartbeat once a second.
func encodeMixedBatches(fleet *simulator.Fleet, o overloadOptions) ([]client.Batch, int64) {
	batchCount, workerCount := max(int(o.duration/overloadBatchInterval), 1), runtime.GOMAXPROCS(0)
	parts := make([][][]byte, workerCount)
	var actionCount, nextCluster atomic.Int64
	var workers sync.WaitGroup
	for worker := range parts {
		parts[worker] = make([][]byte, batchCount)
		workers.Go(func() {
			for index := nextCluster.Add(1); index <= int64(len(fleet.Clusters)); index = nextCluster.Add(1) {
				actionCount.Add(appendClusterLoad(parts[worker], fleet.Clusters[index-1], o))
			}
		})
	}
	workers.Wait()
	batches := make([]client.Batch, batchCount)
	bodies := make([][]byte, workerCount)
	for index := range batches {
		for worker := range parts {
			bodies[worker], parts[worker][index] = parts[worker][index], nil
		}
		batches[index] = client.Batch{Body: slices.Concat(bodies...), Encoding: o.encoding}
	}
	return batches, actionCount.Load()
}

func appendClusterLoad(bodies [][]byte, source *simulator.Cluster, o overloadOptions) (actionCount int64) {
	const batchesPerHeartbeat = int(time.Second / overloadBatchInterval)
	random := rand.New(rand.NewPCG(source.DeriveSeed(), 0))
	drawInterval := func() float64 {
		return random.ExpFloat64() / (o.rate * source.Weight * overloadBatchInterval.Seconds())
	}
	dueAt, heartbeatPhase := drawInterval(), random.IntN(batchesPerHeartbeat)
	for index := range bodies {
		for ; dueAt < float64(index+1) || index == len(bodies)-1 && !source.CanStop(); dueAt += drawInterval() {
			commit := source.Next(time.Now().UnixNano())
			bodies[index] = o.encoding.AppendAction(bodies[index], &commit.Action)
			actionCount++
		}
		if index%batchesPerHeartbeat == heartbeatPhase {
			bodies[index] = o.encoding.AppendAction(bodies[index], &action.Action{Cluster: source.Name, Version: source.LastVersion(), Body: &action.Heartbeat{}})
		}
	}
	return actionCount
}

// hedgingRelay posts each batch when it is due, to the nodes in turn. It sends a copy to the next node after each
// overloadHedgeDelay without a reply, and retries every refusal, both without a budget.
type hedgingRelay struct {
	target       *cell
	httpClient   *http.Client
	requestCount atomic.Int64
}

// sendOverload returns the number of requests that delivered batches.
func sendOverload(ctx context.Context, target *cell, batches []client.Batch) (int64, error) {
	transport := &http.Transport{TLSClientConfig: target.clientOptions.TLS, MaxIdleConnsPerHost: maxOverloadBatches}
	defer transport.CloseIdleConnections()
	relay := &hedgingRelay{target: target, httpClient: &http.Client{Transport: transport, Timeout: overloadRequestTimeout}}
	var deliveries errgroup.Group
	deliveries.SetLimit(maxOverloadBatches)
	startTime := time.Now()
	for index, batch := range batches {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * overloadBatchInterval)))
		deliveries.Go(func() error { return relay.deliverBatch(ctx, batch, index) })
	}
	err := deliveries.Wait()
	return relay.requestCount.Load(), err
}

func (r *hedgingRelay) deliverBatch(ctx context.Context, batch client.Batch, nodeIndex int) error {
	nodeCount := len(r.target.nodes)
	codes := make(chan int, nodeCount)
	timer, retryDelay := time.NewTimer(0), minOverloadRetryDelay
	defer timer.Stop()
	for openCount := 0; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			if openCount < nodeCount {
				openCount++
				nodeIndex++
				url := r.target.nodes[nodeIndex%nodeCount].url
				go func() { codes <- r.postBatch(ctx, url, batch) }()
				timer.Reset(overloadHedgeDelay)
			}
		case code := <-codes:
			openCount--
			switch code {
			case http.StatusOK:
				return nil
			case 0, http.StatusTooManyRequests, http.StatusServiceUnavailable:
				timer.Reset(retryDelay/2 + rand.N(retryDelay/2))
				retryDelay = min(2*retryDelay, maxOverloadRetryDelay)
			default:
				return fmt.Errorf("a batch of the overload got the status code %d", code)
			}
		}
	}
}

// postBatch returns the status code, or 0 if there was no reply.
func (r *hedgingRelay) postBatch(ctx context.Context, url string, batch client.Batch) int {
	r.requestCount.Add(1)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/actions", bytes.NewReader(batch.Body))
	if err != nil {
		return http.StatusBadRequest
	}
	if batch.Encoding == client.EncodingBinary {
		request.Header.Set("Content-Type", action.ContentTypeBinary)
	}
	if token := r.target.clientOptions.Token; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // This only keeps the connection.
	return response.StatusCode
}
