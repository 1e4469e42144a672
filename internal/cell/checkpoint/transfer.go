package checkpoint

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	chunkBytes = 512 << 10
	// windowChunks bounds the chunks that a download has requested but not written.
	windowChunks = 48
	// maxPendingReads bounds the disk reads that all peers together can have queued at a sender.
	maxPendingReads = 4 * windowChunks
	// leaseDuration is how long a checkpoint counts as in use after a peer asked for a part of it.
	leaseDuration = 10 * time.Second
)

type messageKind string

// The receiver drives a transfer and repeats what goes unanswered, so the sender keeps no state for it.
const (
	kindRequest   messageKind = "request"   // asks for a checkpoint that covers MinimumIndexes
	kindPreparing messageKind = "preparing" // the sender is writing one; the payload lists its finished files of clusters
	kindOffer     messageKind = "offer"     // checkpoint Sequence; the payload is its manifest
	kindRead      messageKind = "read"      // asks for Chunk
	kindChunk     messageKind = "chunk"     // the payload is Chunk
	kindDamaged   messageKind = "damaged"   // a file of checkpoint Sequence did not match its checksum

	kindFetch       messageKind = "fetch"       // asks for the sealed entries of Span
	kindEntries     messageKind = "entries"     // the payload has all entries of Span, a part of the requested one
	kindUnavailable messageKind = "unavailable" // the sender has no part of the requested span
)

// header is the first line of a message, in JSON. The rest of the message is its payload.
type header struct {
	Kind           messageKind `json:"kind"`
	DownloadID     uint64      `json:"download_id"`
	MinimumIndexes []uint64    `json:"minimum_indexes,omitempty"`
	Sequence       uint64      `json:"sequence,omitempty"`
	Chunk          chunk       `json:"chunk,omitzero"`
	Span           StoreSpan   `json:"span,omitzero"`
	// IsMissing, in the refusal of a fetch, says that the sender has yet to fetch the whole span itself.
	IsMissing bool `json:"missing,omitempty"`
}

// chunk is up to chunkBytes of one file, which any checkpoint of the sender may have.
type chunk struct {
	File
	Offset int64 `json:"offset"`
}

func (c chunk) getSize() int64 { return min(chunkBytes, c.Size-c.Offset) }
func (c chunk) isLast() bool   { return c.Offset+chunkBytes >= c.Size }

// TransferOptions configures a Transfer. The callbacks run on the loop.
type TransferOptions struct {
	// BytesPerSecond limits downloads, so that the sender keeps its latency.
	BytesPerSecond int64
	// RequestCheckpoint is called when a peer needs a checkpoint that covers minimumIndexes and has excerpts, and the
	// newest is none. It reports whether one will be written.
	RequestCheckpoint func(minimumIndexes []uint64) bool
	// OnDamage is called when a transfer revealed that a local checkpoint is damaged.
	OnDamage func(error)
	// FindStore returns the live store that has the directory name in a checkpoint, or nil.
	FindStore func(name string) *kv.Store
}

// Transfer serves checkpoints and sealed entries to peers and downloads theirs, on platform.LaneCheckpoint.
type Transfer struct {
	platform  platform.Platform
	directory *Directory
	options   TransferOptions
	// Both workers are serial. linkWorker takes the slow tasks of a download, which would hold up its chunks.
	worker, linkWorker platform.Worker

	pendingReads int
	isVerifying  bool
	leaseExpiry  map[uint64]time.Duration // by checkpoint sequence
	download     *download
	fetch        *Fetch
	// chunkMessage and entryBuffer are reused on the worker.
	chunkMessage, entryBuffer []byte
}

// NewTransfer starts serving the checkpoints of directory.
func NewTransfer(host platform.Platform, directory *Directory, options TransferOptions) *Transfer {
	transfer := &Transfer{
		platform: host, directory: directory, options: options,
		worker:      host.Loop.NewWorker("checkpoint-transfer", 1),
		linkWorker:  host.Loop.NewWorker("checkpoint-link", 1),
		leaseExpiry: map[uint64]time.Duration{},
	}
	host.Network.Handle(platform.LaneCheckpoint, transfer.handleMessage)
	return transfer
}

// IsLeased reports whether a peer is downloading target.
func (t *Transfer) IsLeased(target *Checkpoint) bool {
	if t.platform.Clock.Elapsed() < t.leaseExpiry[target.Sequence] {
		return true
	}
	delete(t.leaseExpiry, target.Sequence)
	return false
}

func appendHeader(buffer []byte, message header) []byte {
	line, _ := json.Marshal(message) // A header has no value that JSON cannot encode.
	return append(append(buffer, line...), '\n')
}

func (t *Transfer) send(peer string, message header, payload []byte) {
	t.platform.Network.Send(peer, platform.LaneCheckpoint, append(appendHeader(nil, message), payload...))
}

// sendFromWorker is send without garbage.
func (t *Transfer) sendFromWorker(peer string, message header, payload []byte) {
	t.chunkMessage = append(appendHeader(t.chunkMessage[:0], message), payload...)
	t.platform.Network.Send(peer, platform.LaneCheckpoint, t.chunkMessage)
}

func (t *Transfer) handleMessage(peer string, data []byte) {
	line, payload, _ := bytes.Cut(data, []byte{'\n'})
	var message header
	if json.Unmarshal(line, &message) != nil {
		return
	}
	switch message.Kind {
	case kindRequest:
		t.sendOffer(peer, message)
	case kindRead:
		t.serveChunk(peer, message)
	case kindDamaged:
		t.verifyReported(message.Sequence)
	case kindFetch:
		t.serveFetch(peer, message)
	case kindEntries, kindUnavailable:
		if t.fetch != nil {
			t.fetch.handleReply(message, payload)
		}
	case kindPreparing, kindOffer, kindChunk:
		if t.download != nil && t.download.id == message.DownloadID {
			t.download.handleReply(message, payload)
		}
	}
}

// sendOffer offers a checkpoint without excerpts only if the node cannot write another.
func (t *Transfer) sendOffer(peer string, request header) {
	newest := t.directory.Newest()
	isCovered := newest != nil && newest.Covers(request.MinimumIndexes)
	if (!isCovered || !newest.HasExcerpts()) && t.options.RequestCheckpoint(request.MinimumIndexes) {
		_, files := t.directory.listStagedFiles()
		encoded, _ := json.Marshal(files) // A File has no value that JSON cannot encode.
		t.send(peer, header{Kind: kindPreparing, DownloadID: request.DownloadID}, encoded)
		return
	}
	if !isCovered {
		return
	}
	if manifest, err := encodeManifest(&newest.Manifest); err == nil {
		t.leaseExpiry[newest.Sequence] = t.platform.Clock.Elapsed() + leaseDuration
		t.send(peer, header{Kind: kindOffer, DownloadID: request.DownloadID, Sequence: newest.Sequence}, manifest)
	}
}

// serveChunk answers a read from a checkpoint, or from the one that is being written. It verifies a checkpoint whose
// file it cannot read.
func (t *Transfer) serveChunk(peer string, request header) {
	requested := request.Chunk
	root, files := t.directory.listStagedFiles()
	isFound := slices.Contains(files, requested.File)
	var source *Checkpoint
	for _, candidate := range t.directory.List() {
		if slices.Contains(candidate.Files, requested.File) {
			source = candidate
		}
	}
	if source != nil {
		root = source.Path
		t.leaseExpiry[source.Sequence] = t.platform.Clock.Elapsed() + leaseDuration
	}
	if !isFound && source == nil || requested.Offset < 0 || requested.Offset > requested.Size || t.pendingReads >= maxPendingReads {
		return
	}
	t.pendingReads++
	var err error
	t.worker.Submit(func() { err = t.sendChunk(peer, request.DownloadID, root, requested) }, func() {
		t.pendingReads--
		if err != nil && source != nil {
			t.verifyReported(source.Sequence)
		}
	})
}

// verifyReported verifies the checkpoint sequence, unless another verification is running.
func (t *Transfer) verifyReported(sequence uint64) {
	checkpoints := t.directory.List()
	index := slices.IndexFunc(checkpoints, func(c *Checkpoint) bool { return c.Sequence == sequence })
	if index < 0 || t.isVerifying {
		return
	}
	t.isVerifying = true
	t.leaseExpiry[sequence] = t.platform.Clock.Elapsed() + leaseDuration
	var damage error
	t.worker.Submit(func() { damage = t.directory.VerifyFiles(checkpoints[index], checkpoints[index].listCopiedFiles()) }, func() {
		t.isVerifying = false
		if errors.Is(damage, ErrDamaged) {
			t.options.OnDamage(damage)
		}
	})
}

// sendChunk runs on the worker.
func (t *Transfer) sendChunk(peer string, downloadID uint64, root string, requested chunk) error {
	file, err := t.directory.disk.Open(t.directory.disk.PathJoin(root, requested.Path))
	if err != nil {
		return err
	}
	defer file.Close()
	prefix := appendHeader(t.chunkMessage[:0], header{Kind: kindChunk, DownloadID: downloadID, Chunk: requested})
	size := int(requested.getSize())
	t.chunkMessage = slices.Grow(prefix, size)[:len(prefix)+size]
	if _, err := io.ReadFull(io.NewSectionReader(file, requested.Offset, chunkBytes), t.chunkMessage[len(prefix):]); err != nil {
		return err
	}
	t.platform.Network.Send(peer, platform.LaneCheckpoint, t.chunkMessage)
	return nil
}
