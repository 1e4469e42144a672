package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzEnvelopeRoundTrip(f *testing.F) {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{newRaftEntry(1, 2, raftpb.EntryNormal, []byte("data"))}}
	seed := envelope{
		notices:    [][]byte{[]byte("{}")},
		heartbeats: []heartbeat{{isHealthy: true, isReady: true, ledGroups: []uint64{0, 3}}},
		messages:   []groupMessage{{group: 1, message: message}},
		requests:   []forwardedRequest{{id: 7, data: []byte("proposal")}},
		replies:    []reply{{id: 8, refusal: "reason"}},
	}
	f.Add(seed.encode([]byte("header")))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, decoded, err := decodeEnvelope(data)
		if err != nil {
			return
		}
		canonical := decoded.encode(header)
		header, decoded, err = decodeEnvelope(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, decoded.encode(header))
	})
}
