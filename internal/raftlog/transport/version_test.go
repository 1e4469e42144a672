package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startStubPeer returns the address of a peer that answers one handshake with reply.
func startStubPeer(t *testing.T, reply string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		if _, err := readFrame(connection, maxHandshakeBytes); err == nil {
			_ = writeFrame(connection, []byte(reply))
		}
	}()
	return listener.Addr().String()
}

func TestCheckPeerVersions(t *testing.T) {
	const firstReleaseReply, otherRefusal, acceptance = "peer protocol version is 2, expected 1", "unknown lane 0", ""
	for name, test := range map[string]struct {
		replies  [2]string
		expected error
	}{
		"older peers":             {[2]string{firstReleaseReply, firstReleaseReply}, ErrOlderPeer},
		"older and unusable peer": {[2]string{firstReleaseReply, otherRefusal}, ErrOlderPeer},
		"older and upgraded peer": {[2]string{firstReleaseReply, acceptance}, nil},
		"newer and unusable peer": {[2]string{otherRefusal, "peer protocol version is 2, expected 3"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			addresses := map[string]string{"a": "", "b": startStubPeer(t, test.replies[0]), "c": startStubPeer(t, test.replies[1])}
			err := CheckPeerVersions(t.Context(), Options{Name: "a", Timeout: time.Minute}, addresses)
			require.ErrorIs(t, err, test.expected)
		})
	}
}
