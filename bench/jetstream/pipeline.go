package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const (
	alertStreamName = "alerts"
	requestTimeout  = time.Minute
	creationTimeout = time.Second
	pollInterval    = 5 * time.Millisecond
)

// pipeline is the path from a source to an alert's reader: a stream of actions, a consumer that republishes the commit
// times of a sample of them, and a stream of those alerts. Every client connects to the leader of its stream.
type pipeline struct {
	*options
	connections []*nats.Conn
	// publishers has one element for each stream with --relay, and else one for each cluster.
	publishers       []endpoint
	publisherIndexes map[string]int
	alerts           endpoint

	batchCount, sentBytes, deliveredBytes, publishedAlertCount atomic.Int64

	mutex sync.Mutex
	// delays has the time from each alert's commit time to its arrival.
	delays []time.Duration
	err    error
}

// endpoint is a connection to the leader of the stream that has the name and the subject stream.
type endpoint struct {
	jetstream.JetStream
	stream, address string
}

func (p *pipeline) connectEndpoint(stream, address string) (endpoint, error) {
	connection, err := nats.Connect(address, nats.RetryOnFailedConnect(true), nats.ReconnectWait(pollInterval), nats.MaxReconnects(-1))
	if err != nil {
		return endpoint{}, err
	}
	p.connections = append(p.connections, connection)
	api, err := jetstream.New(connection, jetstream.WithDefaultTimeout(requestTimeout))
	return endpoint{api, stream, address}, err
}

// createStream retries until the servers have elected a leader.
func (p *pipeline) createStream(ctx context.Context, administrator endpoint, servers *serverSet, name string) (endpoint, error) {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, creationTimeout)
		created, err := administrator.CreateStream(attemptContext, jetstream.StreamConfig{Name: name, Replicas: serverCount, Storage: jetstream.FileStorage})
		cancel()
		if err == nil && created.CachedInfo().Cluster.Leader != "" {
			return p.connectEndpoint(name, servers.addresses[created.CachedInfo().Cluster.Leader])
		}
		if ctx.Err() != nil || time.Since(start) > requestTimeout {
			return endpoint{}, errors.Join(fmt.Errorf("stream %s has no leader after %v", name, time.Since(start)), err)
		}
	}
}

func (p *pipeline) connect(ctx context.Context, servers *serverSet, fleet *simulator.Fleet) error {
	administrator, err := p.connectEndpoint("", servers.ports[0].Address)
	if err != nil {
		return err
	}
	if p.alerts, err = p.createStream(ctx, administrator, servers, alertStreamName); err != nil {
		return err
	}
	if err := p.subscribe(p.alerts, p.recordAlert); err != nil {
		return err
	}
	var streams []endpoint
	for index := range p.streamCount {
		stream, err := p.createStream(ctx, administrator, servers, fmt.Sprint("actions-", index))
		if err != nil {
			return err
		}
		remainingBytes := p.alertBytes
		if err := p.subscribe(stream, func(body []byte) { p.consumeBatch(body, &remainingBytes) }); err != nil {
			return err
		}
		streams = append(streams, stream)
	}
	if p.isMixed() {
		p.publishers = streams
		return nil
	}
	p.publisherIndexes = map[string]int{}
	for index, cluster := range fleet.Clusters {
		stream := streams[index%len(streams)]
		publisher, err := p.connectEndpoint(stream.stream, stream.address)
		if err != nil {
			return err
		}
		p.publishers, p.publisherIndexes[cluster.Name] = append(p.publishers, publisher), index
	}
	return nil
}

// isMixed reports whether the batches take turns over the streams, which balances them.
func (p *pipeline) isMixed() bool { return p.load.Options.Relay || p.backlogCount > 0 }

// subscribe creates the cheapest consumer: it is pushed to, is not replicated, and acknowledges nothing. It has a
// connection of its own, so that no acknowledgement of a publisher waits behind its messages.
func (p *pipeline) subscribe(source endpoint, handle func(body []byte)) error {
	reader, err := p.connectEndpoint(source.stream, source.address)
	if err != nil {
		return err
	}
	pushAPI, err := reader.Conn().JetStream(nats.MaxWait(requestTimeout))
	if err != nil {
		return err
	}
	subscription, err := pushAPI.Subscribe(source.stream, func(message *nats.Msg) { handle(message.Data) }, nats.OrderedConsumer())
	if err != nil {
		return err
	}
	return subscription.SetPendingLimits(-1, -1)
}

// SendBatch implements load.Sender.
func (p *pipeline) SendBatch(ctx context.Context, batch client.Batch) error {
	index := p.publisherIndexes[batch.Cluster]
	if p.isMixed() {
		index = int(p.batchCount.Add(1)) % len(p.publishers)
	}
	p.sentBytes.Add(int64(len(batch.Body)))
	_, err := p.publishers[index].Publish(ctx, p.publishers[index].stream, batch.Body)
	return err
}

// consumeBatch publishes an alert for the action at each multiple of alertBytes, and decodes no other batch.
func (p *pipeline) consumeBatch(body []byte, remainingBytes *int) {
	defer p.deliveredBytes.Add(int64(len(body)))
	for ; p.backlogCount == 0 && *remainingBytes < len(body); *remainingBytes += p.alertBytes {
		actions, err := action.ParseBinary(bytes.Clone(body))
		if err != nil {
			p.recordError(err)
			return
		}
		if sampled := &actions[*remainingBytes*len(actions)/len(body)]; !sampled.IsHeartbeat() {
			p.publishedAlertCount.Add(1)
			_, err = p.alerts.PublishAsync(alertStreamName, binary.BigEndian.AppendUint64(nil, uint64(sampled.Time)))
			p.recordError(err)
		}
	}
	*remainingBytes -= len(body)
}

func (p *pipeline) recordAlert(body []byte) {
	delay := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(body))))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delays = append(p.delays, delay)
}

func (p *pipeline) recordError(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.err = errors.Join(p.err, err)
}

// waitUntilDelivered fails unless the consumer gets exactly the bytes that were sent, and the reader every alert.
func (p *pipeline) waitUntilDelivered(ctx context.Context) error {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		p.mutex.Lock()
		alertCount, err := int64(len(p.delays)), p.err
		p.mutex.Unlock()
		sentBytes, deliveredBytes := p.sentBytes.Load(), p.deliveredBytes.Load()
		switch publishedCount := p.publishedAlertCount.Load(); {
		case err != nil || deliveredBytes == sentBytes && alertCount == publishedCount:
			return err
		case ctx.Err() != nil || time.Since(start) > requestTimeout:
			return fmt.Errorf("%d of %d bytes and %d of %d alerts were delivered", deliveredBytes, sentBytes, alertCount, publishedCount)
		}
	}
}

// listLatencies takes the time by which each action was due later than its commit time.
func (p *pipeline) listLatencies(timeShift time.Duration) (latencies []time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, delay := range p.delays {
		latencies = append(latencies, delay-timeShift)
	}
	return latencies
}

func (p *pipeline) close() {
	for _, connection := range p.connections {
		connection.Close()
	}
}
