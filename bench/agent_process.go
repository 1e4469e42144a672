package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/client"
)

const (
	// agentProcessVariable makes this program serve agents on its standard input and output.
	agentProcessVariable = "PLIMSOLL_BENCH_AGENT_PROCESS"
	// agentProcessGarbageBytes is what an agent process allocates between two garbage collections.
	agentProcessGarbageBytes = 2 << 30
)

// AgentSettings is what the client of an agent needs. The types of this file are exported for net/rpc.
type AgentSettings struct {
	Servers           []string
	CAFile, TokenFile string
	IsFleet           bool
	// ClosesIdleConnections leaves the agent only its stream to the leader once it has connected.
	ClosesIdleConnections bool
}

// ConnectCall creates and connects the agent of Cluster.
type ConnectCall struct {
	Cluster  string
	Settings AgentSettings
}

// SendCall sends Batch, until Deadline unless that is zero.
type SendCall struct {
	Batch    client.Batch
	Deadline time.Time
}

// AgentService runs the agents for whose connections the generator has no file descriptors.
type AgentService struct{ agents sync.Map }

// Connect returns once the agent has a stream to the leader.
func (s *AgentService) Connect(call ConnectCall, _ *struct{}) error {
	options, err := cellOptions{servers: call.Settings.Servers, caFile: call.Settings.CAFile, tokenFile: call.Settings.TokenFile}.buildClientOptions()
	if err != nil {
		return err
	}
	added, err := newLocalAgent(options, call.Settings)
	if err != nil {
		return err
	}
	s.agents.Store(call.Cluster, added)
	return added.connect(context.Background(), call.Cluster)
}

// Send returns once the batch is acknowledged, and sets batchInterval to what the cell asks for.
func (s *AgentService) Send(call SendCall, batchInterval *time.Duration) error {
	ctx := context.Background()
	if !call.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, call.Deadline)
		defer cancel()
	}
	found, _ := s.agents.Load(call.Batch.Cluster)
	sender := found.(localAgent)
	err := sender.SendBatch(ctx, call.Batch)
	*batchInterval = sender.GetBatchInterval(call.Batch.Cluster)
	if ctx.Err() != nil {
		return nil // The caller's context has ended too.
	}
	return err
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// exitingReader ends the process with its input, because rpc.ServeConn would wait for calls that retry without end.
type exitingReader struct{ io.Reader }

func (r exitingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if err != nil {
		os.Exit(0)
	}
	return byteCount, nil
}

// serveAgentsIfRequested does not return in a process of startAgentProcess.
func serveAgentsIfRequested() {
	if os.Getenv(agentProcessVariable) == "" {
		return
	}
	startManualCollection(context.Background(), agentProcessGarbageBytes, 0)
	if err := rpc.Register(new(AgentService)); err != nil {
		panic(err)
	}
	rpc.ServeConn(pipePair{exitingReader{os.Stdin}, os.Stdout})
	os.Exit(1)
}

// startAgentProcess starts a copy of this program, which ends with ctx or with this process.
func startAgentProcess(ctx context.Context) (*rpc.Client, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable)
	command.Env, command.Stderr = append(os.Environ(), agentProcessVariable+"=1"), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start a process for agents: %w", err)
	}
	go func() { _ = command.Wait() }() // The open calls report an early exit.
	return rpc.NewClient(pipePair{output, input}), nil
}

// remoteAgent is an agent of an AgentService.
type remoteAgent struct {
	process       *rpc.Client
	settings      AgentSettings
	batchInterval atomic.Int64
}

func (a *remoteAgent) callProcess(ctx context.Context, method string, argument, reply any) error {
	select {
	case call := <-a.process.Go("AgentService."+method, argument, reply, make(chan *rpc.Call, 1)).Done:
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *remoteAgent) connect(ctx context.Context, cluster string) error {
	return a.callProcess(ctx, "Connect", ConnectCall{cluster, a.settings}, new(struct{}))
}

func (a *remoteAgent) SendBatch(ctx context.Context, batch client.Batch) error {
	deadline, _ := ctx.Deadline()
	var batchInterval time.Duration
	if err := a.callProcess(ctx, "Send", SendCall{batch, deadline}, &batchInterval); err != nil {
		return err
	}
	a.batchInterval.Store(int64(batchInterval))
	return nil
}

func (a *remoteAgent) GetBatchInterval(string) time.Duration {
	return time.Duration(a.batchInterval.Load())
}
