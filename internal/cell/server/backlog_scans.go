package server

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// The scan of a follower that is far behind holds about 400 KB, which maxFollowers would make over 3 GiB.
const (
	// A follower that is at most maxUnlimitedBacklog alerts behind never waits for another.
	maxUnlimitedBacklog = 256
	maxBacklogScans     = 512
	// A scan that has waited for its client for slowReaderDelay in all counts against maxSlowBacklogScans instead of
	// maxBacklogScans. Above that limit its connection is closed, and the follower resumes from its cursor.
	maxSlowBacklogScans = 1024
)

// backlogScans limits the scans of the followers that are far behind.
type backlogScans struct {
	slots     *semaphore.Weighted
	slowCount atomic.Int64
}

// runScan calls scan with a writer for stream. If hasBacklog is set, it first waits for a slot.
func (b *backlogScans) runScan(ctx context.Context, stream *lineStream, hasBacklog bool, scan func(io.Writer) error) error {
	if !hasBacklog {
		return scan(streamWriter{stream})
	}
	if err := b.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	writer := &backlogWriter{scans: b, stream: stream, remainingDelay: slowReaderDelay}
	defer func() {
		if writer.isSlow {
			b.slowCount.Add(-1)
		} else {
			b.slots.Release(1)
		}
	}()
	return scan(writer)
}

// backlogWriter holds a slot until isSlow is set, and a count in slowCount afterwards.
type backlogWriter struct {
	scans          *backlogScans
	stream         *lineStream
	remainingDelay time.Duration
	// The timer of a blocked write sets these. The write waits for it, so they need no lock.
	isSlow, isAborted bool
}

func (w *backlogWriter) Write(lines []byte) (int, error) {
	if w.isSlow {
		return streamWriter{w.stream}.Write(lines)
	}
	startTime, marked := time.Now(), make(chan struct{})
	timer := time.AfterFunc(w.remainingDelay, func() {
		defer close(marked)
		w.scans.slots.Release(1)
		w.isSlow, w.isAborted = true, w.scans.slowCount.Add(1) > maxSlowBacklogScans
		if w.isAborted {
			// This fails only if the connection is closed, which also ends the write.
			_ = w.stream.controller.SetWriteDeadline(time.Now())
		}
	})
	writtenCount, err := streamWriter{w.stream}.Write(lines)
	if !timer.Stop() {
		<-marked
	}
	w.remainingDelay -= time.Since(startTime)
	if w.isAborted {
		return 0, errTooManySlowReaders
	}
	return writtenCount, err
}
