package transport_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/host"
	"github.com/to-harbor/plimsoll/internal/raftlog/transport"
	"github.com/to-harbor/plimsoll/internal/security"
)

// testTimeout is also the transport's timeout, so that a loaded machine does not cost a connection.
const testTimeout = 30 * time.Second

type testNode struct {
	*transport.Network
	address  string
	messages chan string
	logLines logWriter
}

type logWriter chan string

func (w logWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startNode(t testing.TB, options transport.Options) *testNode {
	options.Listener = listen(t)
	n := &testNode{address: options.Listener.Addr().String(), messages: make(chan string, 10_000), logLines: make(logWriter, 100)}
	options.Logger = slog.New(slog.NewTextHandler(n.logLines, nil))
	if options.Timeout == 0 {
		options.Timeout = testTimeout
	}
	loop := host.StartLoop()
	n.Network = transport.Start(loop, options)
	t.Cleanup(loop.Stop)
	t.Cleanup(n.Close)
	n.Handle(platform.LaneConsensus, func(peer string, message []byte) { n.messages <- peer + ": " + string(message) })
	return n
}

func receive(t testing.TB, channel chan string) string {
	select {
	case text := <-channel:
		return text
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing was received before the timeout")
		return ""
	}
}

// withTLS returns the options of the node name with a certificate for certifiedName from the authority in directory.
func withTLS(t *testing.T, name, certifiedName, directory string) transport.Options {
	require.NoError(t, security.IssueNodeCertificate(directory, certifiedName, nil, time.Hour))
	identity, err := security.LoadNodeIdentity(security.GetCertificateFiles(directory, certifiedName))
	require.NoError(t, err)
	return transport.Options{Name: name, ServerTLS: identity.NewPeerServerTLS(), ClientTLS: identity.NewPeerClientTLS()}
}

func TestMessagesArriveInOrder(t *testing.T) {
	directory := t.TempDir()
	for name, options := range map[string][2]transport.Options{
		"plain": {{Name: "a"}, {Name: "b"}},
		"TLS":   {withTLS(t, "a", "a", directory), withTLS(t, "b", "b", directory)},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startNode(t, options[0]), startNode(t, options[1])
			b.SetCellID(1)
			a.SetPeers(map[string]string{"b": b.address})
			a.Send("unknown", platform.LaneConsensus, []byte("dropped"))
			for shift := range 23 {
				a.Send("b", platform.LaneConsensus, bytes.Repeat([]byte("x"), 1<<shift))
			}
			for shift := range 23 {
				require.Equal(t, "a: "+strings.Repeat("x", 1<<shift), receive(t, b.messages))
			}
		})
	}
}

func TestCheckpointLaneCopiesMessages(t *testing.T) {
	const messageCount, messageBytes = 200, 100 << 10
	a, b := startNode(t, transport.Options{Name: "a"}), startNode(t, transport.Options{Name: "b"})
	b.Handle(platform.LaneCheckpoint, func(_ string, message []byte) { b.messages <- string(message) })
	a.SetPeers(map[string]string{"b": b.address})
	buildMessage := func(number byte) []byte { return bytes.Repeat([]byte{number}, messageBytes-int(number)) }
	var buffer []byte
	for number := range byte(messageCount) {
		buffer = append(buffer[:0], buildMessage(number)...)
		a.Send("b", platform.LaneCheckpoint, buffer)
	}
	receivedNumbers := map[byte]bool{}
	for range messageCount {
		message := receive(t, b.messages)
		require.True(t, message == string(buildMessage(message[0])), "message %d was modified", message[0])
		receivedNumbers[message[0]] = true
	}
	require.Len(t, receivedNumbers, messageCount)
}

func TestHandshakeRefusals(t *testing.T) {
	directory := t.TempDir()
	certifiedA, certifiedB := withTLS(t, "a", "a", directory), withTLS(t, "b", "b", directory)
	anonymous := transport.Options{Name: "a", ClientTLS: &tls.Config{InsecureSkipVerify: true}}
	for name, test := range map[string]struct {
		sender, recipient transport.Options
		senderCellID      uint64
		expected          string
	}{
		"another cell":                     {transport.Options{Name: "a"}, transport.Options{Name: "b"}, 2, "belongs to cell 2"},
		"another node":                     {transport.Options{Name: "a"}, transport.Options{Name: "c"}, 1, "this address belongs to node"},
		"no certificate":                   {anonymous, certifiedB, 1, "no connection to peer"},
		"another authority":                {withTLS(t, "a", "a", t.TempDir()), certifiedB, 1, "unknown authority"},
		"sender with another certificate":  {withTLS(t, "a", "c", directory), certifiedB, 1, "not a"},
		"address with another certificate": {certifiedA, withTLS(t, "b", "d", directory), 1, "not b"},
	} {
		t.Run(name, func(t *testing.T) {
			sender, recipient := startNode(t, test.sender), startNode(t, test.recipient)
			sender.SetCellID(test.senderCellID)
			recipient.SetCellID(1)
			sender.SetPeers(map[string]string{"b": recipient.address})
			sender.Send("b", platform.LaneConsensus, []byte("refused"))
			require.Contains(t, receive(t, sender.logLines), test.expected)
			require.Contains(t, receive(t, recipient.logLines), "refused a peer connection")
			require.Empty(t, recipient.messages)
		})
	}
}

// proxy forwards connections. After silenceConnections it discards the data of the open ones, and leaves them open.
type proxy struct {
	listener   net.Listener
	generation atomic.Int64
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func (p *proxy) silenceConnections() { p.generation.Add(1) }

func (p *proxy) forwardConnections(address string) {
	for {
		client, err := p.listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			client.Close()
			return
		}
		generation := p.generation.Load()
		go func() { _, _ = io.Copy(client, server) }()
		go func() {
			defer server.Close()
			defer client.Close()
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				if p.generation.Load() != generation {
					return len(data), nil
				}
				return server.Write(data)
			}), client)
		}()
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	a := startNode(t, transport.Options{Name: "a", Timeout: 300 * time.Millisecond})
	b := startNode(t, transport.Options{Name: "b", Timeout: 300 * time.Millisecond})
	p := &proxy{listener: listen(t)}
	go p.forwardConnections(b.address)
	a.SetPeers(map[string]string{"b": p.listener.Addr().String()})
	for _, message := range []string{"before", "after"} {
		require.Eventually(t, func() bool {
			a.Send("b", platform.LaneConsensus, []byte(message))
			return len(b.messages) > 0 && <-b.messages == "a: "+message
		}, testTimeout, 10*time.Millisecond)
		p.silenceConnections()
	}
}

// streamChunks sends count checkpoint chunks, 16 at a time, and requires that each arrives once.
func streamChunks(t testing.TB, count int) {
	const chunkBytes, windowChunks = 512 << 10, 16
	a, b := startNode(t, transport.Options{Name: "a"}), startNode(t, transport.Options{Name: "b"})
	a.SetPeers(map[string]string{"b": b.address})
	b.Handle(platform.LaneCheckpoint, func(_ string, message []byte) { b.messages <- string(message[chunkBytes:]) })
	received := map[string]bool{}
	for index := range count + windowChunks {
		for index >= windowChunks && !received[strconv.Itoa(index-windowChunks)] {
			number := receive(t, b.messages)
			require.False(t, received[number])
			received[number] = true
		}
		if index < count {
			a.Send("b", platform.LaneCheckpoint, strconv.AppendInt(make([]byte, chunkBytes, chunkBytes+20), int64(index), 10))
		}
	}
}

func TestCheckpointLaneDeliversEveryChunk(t *testing.T) { streamChunks(t, 100) }

func BenchmarkCheckpointLane(b *testing.B) {
	b.SetBytes(512 << 10)
	streamChunks(b, b.N)
}
