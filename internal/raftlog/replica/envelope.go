package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// An envelope is one network message: a header and any number of items. docs/internals/formats/peer-protocol.md has the bytes.

// header identifies the sender's cell and the incarnations that it knows.
type header struct {
	CellID       uint64                `json:"cell_id"`
	Incarnations recovery.Incarnations `json:"incarnations"`
}

// notice carries the items that are too rare to need a binary encoding.
type notice struct {
	Probe      *probe     `json:"probe,omitempty"`
	Answer     *answer    `json:"answer,omitempty"`
	Membership Membership `json:"membership,omitzero"`
	// Commits holds the commit position of each group that has no leader, by group.
	Commits map[int]Position `json:"commits,omitempty"`
	Traits  *traits          `json:"traits,omitempty"`
	// OffersRelay says that the sender passes on each Relayed envelope. A node of release 0.3.0 ignores both.
	OffersRelay bool             `json:"offers_relay,omitempty"`
	Relayed     *relayedEnvelope `json:"relayed,omitempty"`
}

// traits holds the properties of a node that rarely change. They are zero for a peer of release 0.2.0.
type traits struct {
	// TickInterval is the least time between two ticks of the node.
	TickInterval time.Duration `json:"tick_interval"`
	// WasCongested says that the node has stepped down since its start because its uplink was slower than the load.
	WasCongested bool `json:"congested,omitempty"`
}

// heartbeat is what a node tells each peer about itself at every tick.
type heartbeat struct {
	// isHealthy implies isReady.
	hearsRecipient, isHealthy, isReady bool
	connectedCount                     uint64
	membershipVersion                  uint64
	ledGroups                          []uint64
	// tick is the sender's tick count, and echoedTick that of the recipient's last heartbeat.
	tick, echoedTick uint64
	isLinkImpaired   bool
}

// groupMessage is a Raft message. The connection implies its sender and recipient.
type groupMessage struct {
	group   uint64
	message *raftpb.Message
}

// forwardedRequest is a request on its way to the leader.
type forwardedRequest struct {
	id, group uint64
	kind      requestKind
	data      []byte
}

// reply ends a request with an index, or with the reason why a membership change is refused. A refusal has an index only
// if the expected version was outdated, and that is the current one.
type reply struct {
	id, index uint64
	refusal   string
}

type envelope struct {
	notices    [][]byte
	heartbeats []heartbeat
	messages   []groupMessage
	requests   []forwardedRequest
	replies    []reply
	// size is an upper bound of the encoded items.
	size int
}

// hasOnlyEmptyAppends is for an envelope of an entry lane, which has only appends, proposals and padding.
func (e *envelope) hasOnlyEmptyAppends() bool {
	return len(e.messages) > 0 && len(e.requests) == 0 &&
		!slices.ContainsFunc(e.messages, func(m groupMessage) bool { return len(m.message.Entries) > 0 })
}

// hasOnlyHeartbeatResponses excludes those that confirm a read.
func (e *envelope) hasOnlyHeartbeatResponses() bool {
	return len(e.notices)+len(e.heartbeats)+len(e.requests)+len(e.replies) == 0 && !slices.ContainsFunc(e.messages, func(m groupMessage) bool {
		return m.message.GetType() != raftpb.MsgHeartbeatResp || len(m.message.Context) > 0
	})
}

// itemBytes is an upper bound of an item's or entry's encoding without its data.
const itemBytes = 64

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (e *envelope) encode(header []byte) []byte {
	buffer := codec.AppendBytes(make([]byte, 0, len(header)+itemBytes+e.size), header)
	buffer = codec.AppendInt(buffer, len(e.notices))
	for _, encoded := range e.notices {
		buffer = codec.AppendBytes(buffer, encoded)
	}
	buffer = codec.AppendInt(buffer, len(e.heartbeats))
	for _, h := range e.heartbeats {
		buffer = codec.AppendUints(buffer, encodeBool(h.hearsRecipient), encodeBool(h.isHealthy), encodeBool(h.isReady), h.connectedCount, h.membershipVersion)
		buffer = codec.AppendUints(codec.AppendInt(buffer, len(h.ledGroups)), h.ledGroups...)
		buffer = codec.AppendUints(buffer, h.tick, h.echoedTick, encodeBool(h.isLinkImpaired))
	}
	buffer = codec.AppendInt(buffer, len(e.messages))
	for _, m := range e.messages {
		buffer = appendRaftMessage(codec.AppendUints(buffer, m.group), m.message)
	}
	buffer = codec.AppendInt(buffer, len(e.requests))
	for _, r := range e.requests {
		buffer = codec.AppendBytes(codec.AppendUints(buffer, r.id, r.group, uint64(r.kind)), r.data)
	}
	buffer = codec.AppendInt(buffer, len(e.replies))
	for _, r := range e.replies {
		buffer = codec.AppendBytes(codec.AppendUints(buffer, r.id, r.index), r.refusal)
	}
	return buffer
}

// decodeEnvelope returns the encoded header and the items. They alias data.
func decodeEnvelope(data []byte) ([]byte, envelope, error) {
	d := codec.NewDecoder(data)
	header := d.ReadBytes()
	e := envelope{notices: codec.ReadList(d, d.ReadBytes)}
	e.heartbeats = codec.ReadList(d, func() heartbeat {
		return heartbeat{
			d.ReadUint() != 0, d.ReadUint() != 0, d.ReadUint() != 0, d.ReadUint(), d.ReadUint(), codec.ReadList(d, d.ReadUint),
			d.ReadUint(), d.ReadUint(), d.ReadUint() != 0,
		}
	})
	e.messages = codec.ReadList(d, func() groupMessage { return groupMessage{d.ReadUint(), readRaftMessage(d)} })
	e.requests = codec.ReadList(d, func() forwardedRequest {
		return forwardedRequest{d.ReadUint(), d.ReadUint(), requestKind(d.ReadUint()), d.ReadBytes()}
	})
	e.replies = codec.ReadList(d, func() reply { return reply{d.ReadUint(), d.ReadUint(), string(d.ReadBytes())} })
	return header, e, d.Finish()
}

// appendRaftMessage replaces the library's Protocol Buffers encoding, whose decoder copies every entry's data.
func appendRaftMessage(buffer []byte, m *raftpb.Message) []byte {
	buffer = codec.AppendUints(buffer, uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(),
		encodeBool(m.GetReject()), m.GetRejectHint())
	buffer = codec.AppendInt(codec.AppendBytes(buffer, m.Context), len(m.Entries))
	for _, entry := range m.Entries {
		buffer = codec.AppendBytes(codec.AppendUints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

func readRaftMessage(d *codec.Decoder) *raftpb.Message {
	// The message's fields are pointers. One allocation holds it and all of their targets.
	var storage struct {
		message                                            raftpb.Message
		kind                                               raftpb.MessageType
		from, to, term, logTerm, index, commit, rejectHint uint64
		isRejection                                        bool
	}
	storage.kind = raftpb.MessageType(d.ReadUint())
	storage.term, storage.logTerm, storage.index, storage.commit = d.ReadUint(), d.ReadUint(), d.ReadUint(), d.ReadUint()
	storage.isRejection, storage.rejectHint = d.ReadUint() != 0, d.ReadUint()
	m := &storage.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &storage.kind, &storage.from, &storage.to, &storage.term, &storage.logTerm
	m.Index, m.Commit, m.Reject, m.RejectHint = &storage.index, &storage.commit, &storage.isRejection, &storage.rejectHint
	m.Context = d.ReadBytes()
	index := storage.index
	m.Entries = codec.ReadList(d, func() *raftpb.Entry {
		index++
		return newRaftEntry(index, d.ReadUint(), raftpb.EntryType(d.ReadUint()), d.ReadBytes())
	})
	return m
}

func newRaftEntry(index, term uint64, kind raftpb.EntryType, data []byte) *raftpb.Entry {
	storage := &struct {
		entry       raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: index, term: term, kind: kind}
	entry := &storage.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &storage.index, &storage.term, &storage.kind, data
	return entry
}
