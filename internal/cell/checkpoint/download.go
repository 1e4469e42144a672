package checkpoint

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	pollInterval    = 10 * time.Millisecond
	requestInterval = 50 * time.Millisecond
	resendInterval  = 500 * time.Millisecond
	// replyTimeout ends a download whose peer has stopped answering.
	replyTimeout = 3 * time.Second
	// preparationTimeout ends one whose peer answers, but writes no further file, as when its disk hangs. It exceeds the
	// peer's waits for a step and for its verification.
	preparationTimeout = 10 * time.Second
)

// DownloadOptions configures one download. The callbacks run on the loop.
type DownloadOptions struct {
	Peer string
	// MinimumIndexes is what the checkpoint must cover.
	MinimumIndexes []uint64
	// OnClusterFile, if set, gets each verified file of a cluster, and the path that it has until the download ends. The
	// checkpoint may turn out to have another file for that cluster.
	OnClusterFile func(file File, path string)
	Done          func(*Checkpoint, error)
}

// download is the receiving side of one transfer. It copies the files of clusters while the peer is still writing the rest.
type download struct {
	*Transfer
	DownloadOptions
	id uint64

	sequence uint64
	manifest *Manifest // nil until the peer has made an offer
	// files has, by path, the file that the staging directory will hold once unrequested and window are written.
	files         map[string]File
	unrequested   []chunk
	window        []*requestedChunk // in file order
	pendingWrites int
	lastReplyAt   time.Duration
	lastChunkAt   time.Duration
	nextRequestAt time.Duration
	nextReadAt    time.Duration

	staging stagingWriter // used on the worker only
	// previousFiles and linkErr are used on the link worker only.
	previousFiles []File
	linkErr       error
}

type requestedChunk struct {
	chunk
	resendAt time.Duration
	received bool
	data     []byte
}

// Download copies a checkpoint, and makes it the newest one of the directory. Of a store with an excerpt it copies only
// that and the state. Only one download may run at a time.
func (t *Transfer) Download(options DownloadOptions) {
	d := &download{
		Transfer: t, DownloadOptions: options, id: t.platform.Random.Uint64(), files: map[string]File{},
		lastReplyAt: t.platform.Clock.Elapsed(), staging: stagingWriter{directory: t.directory, path: t.directory.allocateStagingPath()},
	}
	d.lastChunkAt = d.lastReplyAt
	t.download = d
	t.linkWorker.Submit(func() { d.previousFiles, d.linkErr = t.directory.linkPrevious(d.staging.path) }, nil)
	d.poll()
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
	case d.manifest == nil && d.pendingWrites == 0 && now-d.lastChunkAt > preparationTimeout:
		d.finish(fmt.Errorf("the peer has made no progress with its checkpoint for %s", preparationTimeout))
		return
	case d.manifest == nil && now >= d.nextRequestAt:
		d.nextRequestAt = now + requestInterval
		d.send(d.Peer, header{Kind: kindRequest, DownloadID: d.id, MinimumIndexes: d.MinimumIndexes}, nil)
	}
	d.requestChunks(now)
	d.platform.Loop.PostAfter(pollInterval, d.poll)
}

func (d *download) requestChunks(now time.Duration) {
	d.nextReadAt = max(d.nextReadAt, now-2*pollInterval)
	for len(d.unrequested) > 0 && len(d.window)+d.pendingWrites < windowChunks && d.nextReadAt <= now {
		next := d.unrequested[0]
		d.unrequested = d.unrequested[1:]
		d.window = append(d.window, &requestedChunk{chunk: next})
		d.nextReadAt += time.Duration(next.getSize() * int64(time.Second) / d.options.BytesPerSecond)
	}
	for _, requested := range d.window {
		if !requested.received && now >= requested.resendAt {
			requested.resendAt = now + resendInterval
			d.send(d.Peer, header{Kind: kindRead, DownloadID: d.id, Chunk: requested.chunk}, nil)
		}
	}
}

func (d *download) handleReply(message header, payload []byte) {
	d.lastReplyAt = d.platform.Clock.Elapsed()
	var err error
	switch {
	case message.Kind == kindChunk:
		d.lastChunkAt = d.lastReplyAt
		d.acceptChunk(message.Chunk, payload)
	case d.manifest != nil:
		return
	case message.Kind == kindOffer:
		err = d.acceptOffer(message.Sequence, payload)
	default:
		err = d.acceptStagedFiles(payload)
	}
	d.writeReceivedChunks()
	if err != nil || d.manifest != nil && len(d.window)+len(d.unrequested) == 0 {
		d.finish(err)
		return
	}
	d.requestChunks(d.lastReplyAt)
}

func (d *download) acceptStagedFiles(encoded []byte) error {
	var files []File
	if err := json.Unmarshal(encoded, &files); err != nil {
		return err
	}
	if err := validateFiles(files); err != nil {
		return err
	}
	d.setFiles(files)
	return nil
}

func (d *download) acceptOffer(sequence uint64, encodedManifest []byte) (err error) {
	if d.manifest, err = decodeManifest(encodedManifest); err != nil {
		return err
	}
	d.sequence = sequence
	d.setFiles(d.manifest.listCopiedFiles())
	return nil
}

// setFiles gives up each unfinished file that is not among files, and adds those that are new.
func (d *download) setFiles(files []File) {
	isListed := map[File]bool{}
	for _, file := range files {
		isListed[file] = true
	}
	dropIfUnlisted := func(pending chunk) bool {
		if !isListed[pending.File] {
			delete(d.files, pending.Path)
		}
		return !isListed[pending.File]
	}
	d.window = slices.DeleteFunc(d.window, func(requested *requestedChunk) bool { return dropIfUnlisted(requested.chunk) })
	d.unrequested = slices.DeleteFunc(d.unrequested, dropIfUnlisted)
	for _, file := range files {
		if d.files[file.Path] == file {
			continue
		}
		d.files[file.Path] = file
		for offset := int64(0); offset == 0 || offset < file.Size; offset += chunkBytes {
			d.unrequested = append(d.unrequested, chunk{file, offset})
		}
	}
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
}

func (d *download) writeReceivedChunks() {
	for len(d.window) > 0 && d.window[0].received {
		next := d.window[0]
		d.window = slices.Delete(d.window, 0, 1)
		d.pendingWrites++
		var err error
		d.worker.Submit(func() { err = d.staging.writeChunk(next.chunk, next.data) }, func() {
			d.pendingWrites--
			switch {
			case !d.isActive():
			case err != nil:
				d.finish(err)
			case next.isLast() && isClusterFile(next.Path) && !isPack(next.Path) && d.OnClusterFile != nil:
				d.OnClusterFile(next.File, d.directory.disk.PathJoin(d.staging.path, next.Path))
			}
		})
	}
}

// finish installs or deletes the staging directory, after the tasks of both workers.
func (d *download) finish(err error) {
	d.download = nil
	var installed *Checkpoint
	install := func() {
		if err = cmp.Or(err, d.linkErr); err == nil {
			installed, err = d.directory.installDownloaded(d.staging.path, d.manifest, d.previousFiles)
		}
		if err != nil {
			_ = d.directory.disk.RemoveAll(d.staging.path) // OpenDirectory deletes whatever remains.
		}
	}
	d.worker.Submit(func() {
		d.staging.abandonFile()
		err = cmp.Or(err, d.staging.err)
	}, func() {
		d.linkWorker.Submit(install, func() {
			if errors.Is(err, ErrDamaged) {
				d.send(d.Peer, header{Kind: kindDamaged, DownloadID: d.id, Sequence: d.sequence}, nil)
			}
			d.Done(installed, err)
		})
	})
}

// stagingWriter assembles chunks, which it gets in file order, in a staging directory. Its first error is sticky.
type stagingWriter struct {
	directory *Directory
	path      string
	file      *verifyingWriter
	err       error
}

func (w *stagingWriter) writeChunk(written chunk, data []byte) error {
	if w.err == nil && written.Offset == 0 {
		w.abandonFile()
		w.file, w.err = createVerifyingWriter(w.directory.disk, w.path, written.File)
	}
	if w.err == nil {
		_, w.err = w.file.Write(slices.Clone(data)) // A vfs.File may modify the buffer, which the network owns.
	}
	if w.err == nil && written.isLast() {
		w.err = w.file.Close()
		w.file = nil
	}
	return w.err
}

// abandonFile closes a file whose remaining chunks will not come.
func (w *stagingWriter) abandonFile() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
}
