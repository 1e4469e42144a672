package checkpoint

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const (
	// fetchWindow bounds the parts that a fetch has requested but not written.
	fetchWindow = 8
	// fetchTimeout is how long a request waits for its reply.
	fetchTimeout = time.Second
	// refusalDuration is how long a peer is not asked again for a span that it did not deliver.
	refusalDuration = time.Second
)

// Store is a live store of a node, with the name of its directory in a checkpoint.
type Store struct {
	Name string
	*kv.Store
}

// StoreSpan is a span of the store with the name Store.
type StoreSpan struct {
	Store string `json:"store"`
	kv.SealedSpan
}

// FetchOptions configures a Fetch. The callbacks run on the loop.
type FetchOptions struct {
	// Stores is in the order in which they are filled.
	Stores []Store
	// ListPeers returns the peers to ask, best first.
	ListPeers func() []string
	// CountPeers returns the number of the other members, including the unreachable ones.
	CountPeers func() int
	// IsOnlyMember, unless it is nil, reports that the cell consists of this node.
	IsOnlyMember func() bool
	// ListAwaited returns the spans for which evaluation or publication waits. They come first.
	ListAwaited func() []StoreSpan
	// OnFilled follows each part that was written.
	OnFilled func(byteCount int, wasAwaited bool)
}

// Fetch fills the missing spans of the live stores from any peers that have them, until none is left or Stop is called.
// Its methods must be called on the loop.
//
// A span that no peer has any more is asked for again and again, until this node deletes it too. If every peer reports
// that span as missing, it is marked as lost, so that evaluation and publication continue without it.
type Fetch struct {
	*Transfer
	FetchOptions
	// requests is in the order of sending. Their spans are disjoint.
	requests      []*fetchRequest
	refusals      map[refusal]refusalState
	nextRequestAt time.Duration
	isPaused      bool
}

type fetchRequest struct {
	StoreSpan
	id         uint64
	peer       string
	target     *kv.Store
	isAwaited  bool
	deadline   time.Duration
	isAnswered bool
}

// refusal is keyed by the end of a span, which stays as the span is filled from its start.
type refusal struct{ peer, store, end string }

type refusalState struct {
	endsAt time.Duration
	// missing is the requested span if the peer has reported it as missing.
	missing kv.Span
}

// StartFetch replaces the running fetch.
func (t *Transfer) StartFetch(options FetchOptions) *Fetch {
	t.fetch = &Fetch{Transfer: t, FetchOptions: options, refusals: map[refusal]refusalState{}}
	t.fetch.poll()
	return t.fetch
}

// Stop ends the fetch. A part that is being written may still reach its store.
func (f *Fetch) Stop() {
	if f.fetch == f {
		f.fetch = nil
	}
}

// SetPaused holds back the requests for spans that are not awaited while isPaused is set.
func (f *Fetch) SetPaused(isPaused bool) { f.isPaused = isPaused }

// IsComplete reports whether the stores lack nothing.
func (f *Fetch) IsComplete() bool {
	return !slices.ContainsFunc(f.Stores, func(store Store) bool { return store.CheckFetched(kv.AllKeys) != nil })
}

// IsExhausted reports whether the stores lack only what every peer lacks too.
func (f *Fetch) IsExhausted() bool { return !slices.ContainsFunc(f.Stores, Store.HasFetchableSpans) }

func (f *Fetch) poll() {
	if f.fetch != f || f.IsComplete() {
		return
	}
	if f.IsOnlyMember != nil && f.IsOnlyMember() { // A cell of one was restored from a backup without that history.
		for _, store := range f.Stores {
			store.MarkLost(kv.AllKeys)
		}
	}
	now := f.platform.Clock.Elapsed()
	maps.DeleteFunc(f.refusals, func(_ refusal, state refusalState) bool { return now >= state.endsAt })
	for _, request := range slices.Clone(f.requests) {
		if !request.isAnswered && now >= request.deadline {
			f.refuse(request)
		}
	}
	f.sendRequests()
	f.platform.Loop.PostAfter(pollInterval, f.poll)
}

func (r *fetchRequest) getRefusalKey() refusal { return refusal{r.peer, r.Store, string(r.End)} }

func (f *Fetch) refuse(request *fetchRequest) {
	f.refusals[request.getRefusalKey()] = refusalState{endsAt: f.platform.Clock.Elapsed() + refusalDuration}
	f.removeRequest(request)
}

// recordMissing follows refuse. It marks as lost what all peers have reported as missing within refusalDuration.
func (f *Fetch) recordMissing(request *fetchRequest) {
	key := request.getRefusalKey()
	f.refusals[key] = refusalState{endsAt: f.refusals[key].endsAt, missing: request.Span}
	lost, peerCount := request.Span, 0
	for _, key.peer = range f.ListPeers() {
		if common, overlaps := lost.Intersect(f.refusals[key].missing); overlaps {
			lost = common
			peerCount++
		}
	}
	if peerCount >= f.CountPeers() {
		request.target.MarkLost(lost)
	}
}

func (f *Fetch) removeRequest(request *fetchRequest) {
	f.requests = slices.DeleteFunc(f.requests, func(other *fetchRequest) bool { return other == request })
}

func (f *Fetch) sendRequests() {
	if f.fetch != f || len(f.requests) >= fetchWindow {
		return
	}
	peers := f.ListPeers()
	for _, awaited := range f.ListAwaited() {
		f.requestMissing(f.Stores[slices.IndexFunc(f.Stores, func(store Store) bool { return store.Name == awaited.Store })], awaited.Span, peers, true)
	}
	if f.isPaused {
		return
	}
	for _, store := range f.Stores {
		f.requestMissing(store, kv.AllKeys, peers, false)
	}
}

// requestMissing asks for the missing parts of span, as far as the window and the rate limit allow.
func (f *Fetch) requestMissing(store Store, span kv.Span, peers []string, isAwaited bool) {
	now := f.platform.Clock.Elapsed()
	if len(f.requests) >= fetchWindow || now < f.nextRequestAt {
		return
	}
	for _, missing := range store.ListMissing(span) {
		if len(f.requests) >= fetchWindow {
			return
		}
		isRequested := slices.ContainsFunc(f.requests, func(request *fetchRequest) bool {
			_, overlaps := request.Intersect(missing.Span)
			// A reply covers only the start of its request, so an awaited key further on need not wait for it.
			return request.Store == store.Name && overlaps && (request.isAwaited || !isAwaited)
		})
		peerIndex := slices.IndexFunc(peers, func(peer string) bool {
			_, hasRefused := f.refusals[refusal{peer, store.Name, string(missing.End)}]
			return !hasRefused
		})
		if isRequested || peerIndex < 0 {
			continue
		}
		request := &fetchRequest{
			StoreSpan: StoreSpan{store.Name, missing}, id: f.platform.Random.Uint64(), peer: peers[peerIndex],
			target: store.Store, isAwaited: isAwaited, deadline: now + fetchTimeout,
		}
		f.requests = append(f.requests, request)
		f.send(request.peer, header{Kind: kindFetch, DownloadID: request.id, Span: request.StoreSpan}, nil)
	}
}

func (f *Fetch) handleReply(message header, payload []byte) {
	index := slices.IndexFunc(f.requests, func(request *fetchRequest) bool { return request.id == message.DownloadID && !request.isAnswered })
	if index < 0 {
		return
	}
	request := f.requests[index]
	if message.Kind != kindEntries {
		f.refuse(request)
		if message.IsMissing {
			f.recordMissing(request)
		}
		f.sendRequests()
		return
	}
	request.isAnswered = true
	f.nextRequestAt = max(f.nextRequestAt, f.platform.Clock.Elapsed()-2*pollInterval) +
		time.Duration(int64(len(payload))*int64(time.Second)/f.options.BytesPerSecond)
	var err error
	f.worker.Submit(func() { err = fillStore(request.target, message.Span.Span, payload) }, func() {
		if err != nil {
			f.refuse(request) // The store's owner notices a disk error.
			return
		}
		f.removeRequest(request)
		if f.fetch == f {
			f.OnFilled(len(payload), request.isAwaited)
		}
		f.sendRequests()
	})
}

// fillStore runs on the worker.
func fillStore(target *kv.Store, part kv.Span, payload []byte) error {
	var entries []kv.Entry
	decoder := codec.NewDecoder(payload)
	for decoder.HasMore() {
		entries = append(entries, kv.Entry{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()})
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	return target.Fill(part, entries)
}

// serveFetch answers with the first part of the requested span that a live store has.
func (t *Transfer) serveFetch(peer string, request header) {
	source := t.options.FindStore(request.Span.Store)
	if source == nil || t.pendingReads >= maxPendingReads {
		t.send(peer, header{Kind: kindUnavailable, DownloadID: request.DownloadID}, nil)
		return
	}
	if missing := source.ListMissing(request.Span.Span); len(missing) == 1 &&
		bytes.Equal(missing[0].Start, request.Span.Start) && bytes.Equal(missing[0].End, request.Span.End) {
		t.send(peer, header{Kind: kindUnavailable, DownloadID: request.DownloadID, IsMissing: true}, nil)
		return
	}
	t.pendingReads++
	t.worker.Submit(func() {
		t.entryBuffer = t.entryBuffer[:0]
		// A read error stops the store, and its owner repairs it.
		part, found, _ := source.ReadSealed(request.Span.SealedSpan, chunkBytes, func(entry kv.Entry) {
			t.entryBuffer = codec.AppendBytes(codec.AppendBytes(t.entryBuffer, []byte(entry.Key)), entry.Value)
		})
		if !found {
			t.send(peer, header{Kind: kindUnavailable, DownloadID: request.DownloadID}, nil)
			return
		}
		reply := header{Kind: kindEntries, DownloadID: request.DownloadID, Span: request.Span}
		reply.Span.Span = part
		t.sendFromWorker(peer, reply, t.entryBuffer)
	}, func() { t.pendingReads-- })
}
