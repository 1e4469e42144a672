package server

import (
	"fmt"
	"net/http"
	"time"
)

var errTooManySlowReaders = fmt.Errorf("the node has reached its limit of %d slow readers, or of %d MiB for their replies", maxSlowReaders, maxSlowReaderBytes>>20)

// queryWriter is the reply of a query. It holds a query slot until isSlow is set, and a count in
// Server.slowReaderCount afterwards.
type queryWriter struct {
	http.ResponseWriter
	server         *Server
	remainingDelay time.Duration
	// heldBytes is the memory that the reply keeps while it waits for its client. It does not change once isSlow is set.
	heldBytes int64
	// The timer of a blocked write sets these. The write waits for it, so they need no lock.
	isSlow, isAborted bool
}

// Unwrap serves http.ResponseController.
func (w *queryWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// recordHeldBytes says that the reply of w keeps byteCount until it ends.
func recordHeldBytes(w http.ResponseWriter, byteCount int) {
	switch typed := w.(type) {
	case *queryWriter:
		if !typed.isSlow {
			typed.heldBytes = max(typed.heldBytes, int64(byteCount))
		}
	case interface{ Unwrap() http.ResponseWriter }:
		recordHeldBytes(typed.Unwrap(), byteCount)
	}
}

func (w *queryWriter) Write(data []byte) (writtenCount int, err error) {
	recordHeldBytes(w, len(data))
	err = w.runWrite(func() (err error) {
		writtenCount, err = w.ResponseWriter.Write(data)
		return err
	})
	return writtenCount, err
}

// FlushError serves http.ResponseController.
func (w *queryWriter) FlushError() error {
	return w.runWrite(http.NewResponseController(w.ResponseWriter).Flush)
}

func (w *queryWriter) runWrite(write func() error) error {
	if w.isAborted {
		return errTooManySlowReaders
	}
	if w.isSlow {
		return write()
	}
	startTime := time.Now()
	marked := make(chan struct{})
	timer := time.AfterFunc(w.remainingDelay, func() {
		defer close(marked)
		w.markSlow()
	})
	err := write()
	if !timer.Stop() {
		<-marked
	}
	w.remainingDelay -= time.Since(startTime)
	return err
}

func (w *queryWriter) markSlow() {
	w.isSlow = true
	w.server.querySlots.Release(1)
	// A reply above the budget proceeds while it is the only large one.
	totalBytes := w.server.slowReaderBytes.Add(w.heldBytes)
	isOverBudget := totalBytes > maxSlowReaderBytes && totalBytes-w.heldBytes > maxSlowReaderBytes/16 && w.heldBytes > feedWriteBytes
	w.isAborted = w.server.slowReaderCount.Add(1) > maxSlowReaders || isOverBudget
	if w.isAborted {
		// This fails only if the connection is closed, which also ends the write.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now())
	}
}

func (w *queryWriter) release() {
	if w.isSlow {
		w.server.slowReaderCount.Add(-1)
		w.server.slowReaderBytes.Add(-w.heldBytes)
	} else {
		w.server.querySlots.Release(1)
	}
}
