package server

import (
	"context"
	"sync"
	"time"
)

const (
	defaultKeepAliveInterval = time.Second
	minKeepAliveInterval     = 50 * time.Millisecond
	// revocationInterval bounds how long a feed outlives its token, whatever its keep-alive interval.
	revocationInterval = time.Second
	// maxControlProofAge is the time without contact to the control leader after which keep-alives stop, so
	// that followers resume on a node that still gets new alerts.
	maxControlProofAge = 300 * time.Millisecond
)

// runWithKeepAlives calls follow and sends keep-alives from another goroutine, so that a long scan does not look like
// a failed node. A keep-alive that fails cancels the context of follow.
func (s *Server) runWithKeepAlives(ctx context.Context, stream *lineStream, interval time.Duration, follow func(context.Context) error) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.Go(func() {
		defer cancel()
		for ticks, revocationTicks := time.Tick(interval), time.Tick(revocationInterval); ; {
			var err error
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				err = s.sendKeepAlive(stream)
			case <-revocationTicks:
				err = stream.checkAccess()
			}
			if err != nil {
				return
			}
		}
	})
	return follow(ctx)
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
