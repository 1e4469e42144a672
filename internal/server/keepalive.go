package server

import (
	"sync"
	"time"
)

const (
	defaultKeepAliveInterval = time.Second
	minKeepAliveInterval     = 50 * time.Millisecond
	// maxControlProofAge is the time without contact to the control leader after which keep-alives stop, so
	// that followers resume on a node that still gets new alerts.
	maxControlProofAge = 300 * time.Millisecond
)

// startKeepAlives sends keep-alives from a goroutine of its own, so that a long scan does not look like a
// failed node. The returned function stops them.
func (s *Server) startKeepAlives(stream *lineStream, interval time.Duration) (stop func()) {
	stopped := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			// A write error also cancels the request's context, which ends the handler.
			if s.sendKeepAlive(stream) != nil {
				return
			}
		}
	})
	return func() {
		close(stopped)
		sender.Wait()
	}
}

// sendKeepAlive flushes stream, with an empty line if the node is in contact with its cell.
func (s *Server) sendKeepAlive(stream *lineStream) error {
	if s.node.ControlProofAge() <= maxControlProofAge {
		if err := stream.writeLines([]byte("\n")); err != nil {
			return err
		}
	}
	return stream.flush()
}
