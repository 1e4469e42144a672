package localcell

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/to-harbor/plimsoll/client"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	logTailBytes          = 4096
)

// Node is one node process. Changes to its fields take effect at the next Start.
type Node struct {
	Name string
	// URL is the API's URL, and APIAddress its HOST:PORT.
	URL, APIAddress string
	// PeerAddress is where the node listens for peers.
	PeerAddress string
	// Peers holds the address at which this node reaches each node, by name. Put a proxy's address here to
	// inject network faults.
	Peers         map[string]string
	DataDirectory string
	// RuntimeDirectory holds the files that do not survive a reboot. Remove it to simulate one.
	RuntimeDirectory string
	// LogPath receives the output of all runs.
	LogPath string
	// Command is the executable, optionally preceded by a wrapper that executes it, such as taskset.
	Command     []string
	Arguments   []string
	Environment []string
	// Client calls this node only.
	Client *client.Client

	credentials *Credentials
	ports       []*Port
	process     atomic.Pointer[Process]
}

func (n *Node) assignAddresses() error {
	for _, address := range []*string{&n.APIAddress, &n.PeerAddress} {
		port, err := ReservePort()
		if err != nil {
			return err
		}
		n.ports = append(n.ports, port)
		*address = port.Address
	}
	n.URL = "http://" + n.APIAddress
	if n.credentials != nil {
		n.URL = "https://" + n.APIAddress
	}
	return nil
}

func (n *Node) releaseResources() {
	for _, port := range n.ports {
		port.Release()
	}
	if n.Client != nil {
		n.Client.Close()
	}
}

// Start starts the process unless it is running. It does not wait until the node is ready.
func (n *Node) Start() error {
	if n.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], slices.Concat(n.Command[1:], n.buildArguments())...)
	command.Env = append(os.Environ(), n.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	started, err := StartProcess(command)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	n.process.Store(started)
	return nil
}

func (n *Node) buildArguments() []string {
	var peers []string
	for _, name := range slices.Sorted(maps.Keys(n.Peers)) {
		peers = append(peers, name+"="+n.Peers[name])
	}
	arguments := []string{
		"serve", "--name", n.Name, "--data-dir", n.DataDirectory, "--runtime-dir", n.RuntimeDirectory,
		"--listen", n.APIAddress, "--peer-listen", n.PeerAddress, "--peers", strings.Join(peers, ","),
	}
	if n.credentials != nil {
		arguments = append(arguments, n.credentials.buildServeArguments(n.Name)...)
	}
	return append(arguments, n.Arguments...)
}

// WaitUntilReady polls /readyz until it succeeds. It fails, with the end of the log, if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		err := n.Client.Call(ctx, http.MethodGet, "/readyz", nil, nil)
		switch {
		case err == nil:
			return nil
		case !n.IsRunning():
			return fmt.Errorf("node %s is not running; its log ends with:\n%s", n.Name, n.ReadLogTail())
		case ctx.Err() != nil:
			return fmt.Errorf("node %s is not ready: %w; its log ends with:\n%s", n.Name, ctx.Err(), n.ReadLogTail())
		}
		time.Sleep(readinessPollInterval)
	}
}

// ReadLogTail returns the end of the node's log, for error messages.
func (n *Node) ReadLogTail() string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-logTailBytes):])
}

// IsRunning reports whether the process exists, paused or not.
func (n *Node) IsRunning() bool { return n.PID() != 0 }

// PID returns the process ID, or 0 if the node is not running.
func (n *Node) PID() int {
	if current := n.process.Load(); current != nil && !current.HasExited() {
		return current.Pid
	}
	return 0
}

// Kill sends SIGKILL and waits for the process to exit. It does nothing if the node is not running.
func (n *Node) Kill() {
	if current := n.process.Load(); current != nil {
		_ = current.Kill() // It fails only if the process has exited.
		<-current.exited
	}
}

// Stop sends SIGTERM and returns the process's exit error. It kills the process if ctx ends first.
func (n *Node) Stop(ctx context.Context) error {
	if err := n.sendSignal(syscall.SIGTERM); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, n.Kill)()
	current := n.process.Load()
	<-current.exited
	return current.exitError
}

// Pause freezes the process with SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

func (n *Node) sendSignal(signal syscall.Signal) error {
	if !n.IsRunning() {
		return fmt.Errorf("node %s is not running", n.Name)
	}
	return n.process.Load().Signal(signal)
}
