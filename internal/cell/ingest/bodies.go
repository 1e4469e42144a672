package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	// A body is announced once it has been open for announcementDelay, which is shorter than the delay of a usual hedge.
	announcementDelay = 20 * time.Millisecond
	// announcementLifetime is how long a peer's announcement counts, and how long a receipt is repeated.
	announcementLifetime = 500 * time.Millisecond
	// An announcement whose time is further than maxAnnouncementAge from the recipient's clock is ignored. The network may
	// have held it back since before the deletion of a cluster, which takes longer than both of these together.
	maxAnnouncementAge = time.Second
	// maxAnnouncedBodies bounds the open bodies of an announcement, and separately its receipts.
	maxAnnouncedBodies = 2048
	// The first arrival of up to maxRefusedBodies is kept for one to two refusalLifetime after their last refusal.
	maxRefusedBodies = 1 << 14
	refusalLifetime  = 10 * time.Second
	// A body that has waited for orderingDelay may overtake the older ones of a peer by half of what that peer acknowledges
	// in announcementLifetime, and minOvertakenCount more. That covers the age of an announcement.
	orderingDelay     = 300 * time.Millisecond
	minOvertakenCount = 4
)

// BodyKey is equal in a request and its copies. It is known before the body is read, so other requests can share it.
type BodyKey struct {
	// The two are separate, so that no sender can construct the key of another's request.
	prefix, sender uint64
}

// NewBodyKey takes the start of a body, and as sender all else that decides the outcome of its request.
func NewBodyKey(prefix []byte, sender string) BodyKey {
	return BodyKey{xxh3.Hash(prefix), xxh3.HashString(sender)}
}

// BodyReceipt describes a body that was acknowledged.
type BodyReceipt struct {
	// Digest is that of the whole body.
	Digest      xxh3.Uint128
	ActionCount int
}

// BodyTable has the large request bodies that are open anywhere in the cell. A sender hedges when replies are slow, so an
// overloaded cell would parse and admit each body once on every node. Instead a copy waits for its original, at no cost
// (journal/overload.md). It is safe for concurrent use.
type BodyTable struct {
	name  string
	clock platform.Clock

	mutex sync.Mutex
	open  map[BodyKey][]*OpenBody
	// copies has the open bodies that wait for an original.
	copies   []*OpenBody
	receipts []issuedReceipt
	peers    map[string]peerBodies
	// refused and earlierRefused have first arrivals. The one replaced the other at refusedSince.
	refused, earlierRefused map[BodyKey]int64
	refusedSince            time.Duration
}

// OpenBody is a request of this node.
type OpenBody struct {
	table *BodyTable
	key   BodyKey
	// arrival is the wall time in microseconds. Of equal bodies, the first is the original, whatever the clocks' offsets.
	// firstArrival is that of the first attempt that the node has seen.
	arrival, firstArrival int64
	openedAt              time.Duration
	// receipt is set once another body with the key has been acknowledged.
	receipt *BodyReceipt
	// released is nil unless the body has yielded. It is closed once no original is open, or receipt is set.
	released               chan struct{}
	isAnnounced, isStarted bool
	// isArriving is set from MarkArriving until MarkReceived, which sets isReceived.
	isArriving, isReceived bool
}

// mayBeOriginal reports whether the outcome of the body depends only on the cell.
func (b *OpenBody) mayBeOriginal() bool { return b.released == nil && !b.isArriving }

type issuedReceipt struct {
	BodyReceipt
	key      BodyKey
	issuedAt time.Duration
}

type peerBodies struct {
	arrivals   map[BodyKey]int64
	receivedAt time.Duration
	// horizon is the first arrival beyond which a body would overtake too many that wait at the peer, or 0 for none.
	horizon int64
}

// NewBodyTable returns the table of the node name.
func NewBodyTable(name string, clock platform.Clock) *BodyTable {
	return &BodyTable{name: name, clock: clock, open: map[BodyKey][]*OpenBody{}, peers: map[string]peerBodies{}, refused: map[BodyKey]int64{}}
}

// OpenBody adds a request that has arrived. The caller must close the result.
func (t *BodyTable) OpenBody(key BodyKey) *OpenBody {
	body := &OpenBody{table: t, key: key, arrival: t.clock.Now().UnixMicro(), openedAt: t.clock.Elapsed()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	body.firstArrival = cmp.Or(t.refused[key], t.earlierRefused[key], body.arrival)
	t.open[key] = append(t.open[key], body)
	return body
}

// GetFirstArrival returns a number that is lower for a request whose first attempt came earlier.
func (b *OpenBody) GetFirstArrival() int64 { return b.firstArrival }

// YieldToOriginal reports whether a request with the same key has arrived earlier, and is open or was acknowledged
// meanwhile. The caller must then call WaitForOriginal instead of submitting its own.
func (b *OpenBody) YieldToOriginal() bool {
	t := b.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case b.released != nil:
	case b.receipt != nil:
		b.released = make(chan struct{})
		close(b.released)
	case t.hasOriginal(b):
		b.released = make(chan struct{})
		t.copies = append(t.copies, b)
	}
	return b.released != nil
}

// IsAheadOfPeers reports whether the body must wait for older ones at another node. Each node works through its queue at
// its own speed, so a sender that uses all of them would otherwise be reordered by seconds.
func (b *OpenBody) IsAheadOfPeers() bool {
	t := b.table
	if t.clock.Now().UnixMicro()-b.firstArrival < orderingDelay.Microseconds() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.peers {
		if peer.horizon != 0 && b.firstArrival > peer.horizon {
			return true
		}
	}
	return false
}

// MarkArriving says that the body waits for its sender, whose connection may have stalled. Until MarkReceived, no other
// body waits for it. It has no effect after MarkReceived.
func (b *OpenBody) MarkArriving() {
	b.table.mutex.Lock()
	defer b.table.mutex.Unlock()
	b.isArriving = !b.isReceived
	if len(b.table.open[b.key]) > 1 {
		b.table.releaseCopies()
	}
}

// MarkReceived says that the node has all of the body.
func (b *OpenBody) MarkReceived() {
	b.table.mutex.Lock()
	defer b.table.mutex.Unlock()
	b.isArriving, b.isReceived = false, true
}

// MarkStarted says that the body no longer waits to be parsed.
func (b *OpenBody) MarkStarted() {
	b.table.mutex.Lock()
	defer b.table.mutex.Unlock()
	b.isStarted = true
}

// WaitForOriginal returns once the original has ended. The caller must compare the receipt with its own body.
func (b *OpenBody) WaitForOriginal(ctx context.Context) (receipt BodyReceipt, isAcknowledged bool) {
	select {
	case <-b.released:
	case <-ctx.Done():
	}
	b.table.mutex.Lock()
	defer b.table.mutex.Unlock()
	if b.receipt == nil {
		return BodyReceipt{}, false
	}
	return *b.receipt, true
}

// Close removes the body. receipt is nil unless it was acknowledged.
func (b *OpenBody) Close(receipt *BodyReceipt) {
	t := b.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isClosed := func(other *OpenBody) bool { return other == b }
	remaining := slices.DeleteFunc(t.open[b.key], isClosed)
	if len(remaining) == 0 {
		delete(t.open, b.key)
	} else {
		t.open[b.key] = remaining
	}
	if receipt == nil && len(t.refused) < maxRefusedBodies {
		t.refused[b.key] = b.firstArrival
	}
	if b.released != nil {
		t.copies = slices.DeleteFunc(t.copies, isClosed)
		return
	}
	if receipt != nil && b.isAnnounced {
		t.receipts = append(t.receipts, issuedReceipt{*receipt, b.key, t.clock.Elapsed()})
	}
	if receipt != nil {
		t.addReceipt(b.key, *receipt)
	}
	if len(remaining) > 0 {
		t.releaseCopies()
	}
}

func (t *BodyTable) addReceipt(key BodyKey, receipt BodyReceipt) {
	for _, body := range t.open[key] {
		body.receipt = &receipt
	}
}

func (t *BodyTable) hasOriginal(b *OpenBody) bool {
	for _, other := range t.open[b.key] {
		if other == b {
			break
		}
		if other.mayBeOriginal() {
			return true
		}
	}
	for name, peer := range t.peers {
		if arrival, isOpen := peer.arrivals[b.key]; isOpen && (arrival < b.arrival || arrival == b.arrival && name < t.name) {
			return true
		}
	}
	return false
}

func (t *BodyTable) releaseCopies() {
	t.copies = slices.DeleteFunc(t.copies, func(waiting *OpenBody) bool {
		isReleased := waiting.receipt != nil || !t.hasOriginal(waiting)
		if isReleased {
			close(waiting.released)
		}
		return isReleased
	})
}

// An announcement is a list of records of announcedFieldCount little-endian integers: the key, then either the arrival, the
// first arrival or 0 once it has started, and 0; or -1 minus the number of acknowledged actions and the digest.
const (
	announcedFieldCount  = 5
	announcedRecordBytes = 8 * announcedFieldCount
)

// Announce returns what the peers must pass to ReadAnnouncement. It must be called periodically.
func (t *BodyTable) Announce() (announcement []byte) {
	now := t.clock.Elapsed()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expire(now)
	appendRecord := func(key BodyKey, value int64, first, second uint64) {
		for _, field := range [announcedFieldCount]uint64{key.prefix, key.sender, uint64(value), first, second} {
			announcement = binary.LittleEndian.AppendUint64(announcement, field)
		}
	}
	var originals []*OpenBody
	for _, bodies := range t.open {
		index := slices.IndexFunc(bodies, func(body *OpenBody) bool { return body.mayBeOriginal() && body.receipt == nil })
		if index >= 0 && now-bodies[index].openedAt >= announcementDelay {
			originals = append(originals, bodies[index])
		}
	}
	slices.SortFunc(originals, func(a, b *OpenBody) int {
		return cmp.Or(cmp.Compare(a.firstArrival, b.firstArrival), cmp.Compare(a.key.prefix, b.key.prefix))
	})
	for _, body := range originals[:min(len(originals), maxAnnouncedBodies)] {
		body.isAnnounced = true
		waitingSince := uint64(body.firstArrival)
		if body.isStarted {
			waitingSince = 0
		}
		appendRecord(body.key, body.arrival, waitingSince, 0)
	}
	for _, receipt := range t.receipts[max(0, len(t.receipts)-maxAnnouncedBodies):] {
		appendRecord(receipt.key, -1-int64(receipt.ActionCount), receipt.Digest.Hi, receipt.Digest.Lo)
	}
	return announcement
}

func (t *BodyTable) expire(now time.Duration) {
	maps.DeleteFunc(t.peers, func(_ string, peer peerBodies) bool { return now-peer.receivedAt > announcementLifetime })
	t.receipts = slices.DeleteFunc(t.receipts, func(receipt issuedReceipt) bool { return now-receipt.issuedAt > announcementLifetime })
	if now-t.refusedSince > refusalLifetime {
		t.refused, t.earlierRefused, t.refusedSince = map[BodyKey]int64{}, t.refused, now
	}
	t.releaseCopies()
}

// ReadAnnouncement replaces what is known of the bodies of peer, whose wall time was sentAt.
func (t *BodyTable) ReadAnnouncement(peer string, announcement []byte, sentAt time.Time) {
	if t.clock.Now().Sub(sentAt).Abs() > maxAnnouncementAge {
		announcement = nil
	}
	received := peerBodies{arrivals: map[BodyKey]int64{}, receivedAt: t.clock.Elapsed()}
	var waiting []int64
	receiptCount := 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ; len(announcement) >= announcedRecordBytes; announcement = announcement[announcedRecordBytes:] {
		readField := func(index int) uint64 { return binary.LittleEndian.Uint64(announcement[8*index:]) }
		if key, value := (BodyKey{readField(0), readField(1)}), int64(readField(2)); value >= 0 {
			received.arrivals[key] = value
			if waitingSince := int64(readField(3)); waitingSince != 0 {
				waiting = append(waiting, waitingSince)
			}
		} else {
			receiptCount++
			t.addReceipt(key, BodyReceipt{xxh3.Uint128{Hi: readField(3), Lo: readField(4)}, int(-1 - value)})
		}
	}
	// No body waits for a peer that acknowledges none. waiting is sorted.
	if overtakenCount := receiptCount/2 + minOvertakenCount; receiptCount > 0 && len(waiting) > overtakenCount {
		received.horizon = waiting[overtakenCount]
	}
	t.peers[peer] = received
	t.releaseCopies()
}
