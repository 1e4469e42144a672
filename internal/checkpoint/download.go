package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	pollInterval    = 10 * time.Millisecond
	requestInterval = 100 * time.Millisecond
	resendInterval  = 500 * time.Millisecond
	// replyTimeout ends a download whose peer has stopped answering.
	replyTimeout = 3 * time.Second
)

// download is the receiving side of one transfer.
type download struct {
	*Transfer
	id             uint64
	peer           string
	minimumIndexes []uint64
	done           func(*Checkpoint, error)

	sequence      uint64
	manifest      *Manifest // nil until the peer has made an offer
	unrequested   []chunk
	window        []*requestedChunk // in file order
	pendingWrites int
	lastReplyAt   time.Duration
	nextRequestAt time.Duration

	staging stagingWriter // used on the worker only
}

type requestedChunk struct {
	chunk
	resendAt time.Duration
	received bool
	data     []byte
}

// Download copies a checkpoint that covers minimumIndexes from peer, makes it the newest one of the directory and
// calls done on the loop. Only one download may run at a time.
func (t *Transfer) Download(peer string, minimumIndexes []uint64, done func(*Checkpoint, error)) {
	t.download = &download{
		Transfer: t, id: t.platform.Random.Uint64(), peer: peer, minimumIndexes: minimumIndexes, done: done,
		lastReplyAt: t.platform.Clock.Elapsed(),
		staging:     stagingWriter{directory: t.directory},
	}
	t.download.poll()
}

func (d *download) isActive() bool { return d.download == d }

func (d *download) poll() {
	if !d.isActive() {
		return
	}
	now := d.platform.Clock.Elapsed()
	switch {
	case d.manifest != nil && len(d.window) == 0:
		d.lastReplyAt = now // The download waits for the local disk or the rate limit, not for the peer.
	case now-d.lastReplyAt > replyTimeout:
		d.finish(fmt.Errorf("no reply for %s", replyTimeout))
		return
	case d.manifest == nil && now >= d.nextRequestAt:
		d.nextRequestAt = now + requestInterval
		d.send(d.peer, header{Kind: kindRequest, DownloadID: d.id, MinimumIndexes: d.minimumIndexes}, nil)
	}
	d.requestChunks(now)
	d.platform.Loop.PostAfter(pollInterval, d.poll)
}

func (d *download) requestChunks(now time.Duration) {
	d.nextRequestAt = max(d.nextRequestAt, now-2*pollInterval)
	for len(d.unrequested) > 0 && len(d.window)+d.pendingWrites < windowChunks && d.nextRequestAt <= now {
		next := d.unrequested[0]
		d.unrequested = d.unrequested[1:]
		d.window = append(d.window, &requestedChunk{chunk: next})
		size := min(chunkBytes, d.manifest.Files[next.FileIndex].Size-next.Offset)
		d.nextRequestAt += time.Duration(size * int64(time.Second) / d.options.BytesPerSecond)
	}
	for _, requested := range d.window {
		if !requested.received && now >= requested.resendAt {
			requested.resendAt = now + resendInterval
			d.send(d.peer, header{Kind: kindRead, DownloadID: d.id, Sequence: d.sequence, Chunk: requested.chunk}, nil)
		}
	}
}

func (d *download) handleReply(message header, payload []byte) {
	d.lastReplyAt = d.platform.Clock.Elapsed()
	switch {
	case message.Kind == kindOffer && d.manifest == nil:
		if err := d.acceptOffer(message.Sequence, payload); err != nil {
			d.finish(err)
			return
		}
	case message.Kind == kindChunk:
		d.acceptChunk(message.Chunk, payload)
	default:
		return
	}
	if len(d.window)+len(d.unrequested) == 0 {
		d.finish(nil)
		return
	}
	d.requestChunks(d.lastReplyAt)
}

func (d *download) acceptOffer(sequence uint64, encodedManifest []byte) (err error) {
	if d.manifest, err = decodeManifest(encodedManifest); err != nil {
		return err
	}
	d.sequence, d.nextRequestAt = sequence, 0
	for fileIndex, file := range d.manifest.Files {
		for offset := int64(0); offset == 0 || offset < file.Size; offset += chunkBytes {
			d.unrequested = append(d.unrequested, chunk{fileIndex, offset})
		}
	}
	return nil
}

func (d *download) acceptChunk(received chunk, data []byte) {
	index := slices.IndexFunc(d.window, func(r *requestedChunk) bool { return r.chunk == received })
	if index < 0 {
		return
	}
	d.window[index].received, d.window[index].data = true, data
	for _, later := range d.window[index:] {
		later.resendAt = d.lastReplyAt + resendInterval // On a slow link these are queued, not lost.
	}
	for len(d.window) > 0 && d.window[0].received {
		next := d.window[0]
		d.window = slices.Delete(d.window, 0, 1)
		d.pendingWrites++
		var err error
		d.worker.Submit(func() { err = d.staging.writeChunk(d.manifest.Files[next.FileIndex], next.Offset, next.data) }, func() {
			d.pendingWrites--
			if err != nil && d.isActive() {
				d.finish(err)
			}
		})
	}
}

func (d *download) finish(err error) {
	d.download = nil
	var installed *Checkpoint
	d.worker.Submit(func() {
		if err == nil {
			installed, err = d.staging.install(d.manifest)
		}
		if err != nil {
			d.staging.discard()
		}
	}, func() {
		if errors.Is(err, ErrDamaged) {
			d.send(d.peer, header{Kind: kindDamaged, DownloadID: d.id, Sequence: d.sequence}, nil)
		}
		d.done(installed, err)
	})
}

// stagingWriter assembles chunks, which it gets in file order, in a staging directory. Its first error is sticky.
type stagingWriter struct {
	directory *Directory
	path      string
	file      *verifyingWriter
	err       error
}

func (w *stagingWriter) writeChunk(file File, offset int64, data []byte) error {
	if w.err == nil && w.path == "" {
		w.path, w.err = w.directory.CreateStaging()
	}
	if w.err == nil && offset == 0 {
		w.file, w.err = createVerifyingWriter(w.directory.disk, w.path, file)
	}
	if w.err == nil {
		_, w.err = w.file.Write(slices.Clone(data)) // A vfs.File may modify the buffer, which the network owns.
	}
	if w.err == nil && offset+chunkBytes >= file.Size {
		w.err = w.file.Close()
		w.file = nil
	}
	return w.err
}

func (w *stagingWriter) install(manifest *Manifest) (*Checkpoint, error) {
	if w.err != nil {
		return nil, w.err
	}
	return w.directory.install(w.path, manifest)
}

// discard ignores errors: OpenDirectory deletes whatever remains.
func (w *stagingWriter) discard() {
	if w.file != nil {
		_ = w.file.Close()
	}
	if w.path != "" {
		_ = w.directory.disk.RemoveAll(w.path)
	}
}
