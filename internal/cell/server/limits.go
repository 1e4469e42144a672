package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Limits that bound the server's memory, together with those in body.go.
const (
	maxConnections       = 32768
	maxHeaderBytes       = 32 << 10 // An ID token with 300 directory groups has 23 KiB.
	maxFollowers         = 8192
	maxFleetRequests     = 256
	maxDownloads         = 16
	maxConcurrentQueries = 64
	querySlotTimeout     = 5 * time.Second
	// A query that has waited for its client for slowReaderDelay in all counts against maxSlowReaders instead of
	// maxConcurrentQueries. Above that limit its reply is aborted.
	slowReaderDelay = 250 * time.Millisecond
	maxSlowReaders  = 1024
	// maxSlowReaderBytes bounds what their replies keep in memory.
	maxSlowReaderBytes = 256 << 20
	// Logs, checkpoints and peers get a quarter of the file descriptors, but at least minReservedDescriptors as long as that
	// leaves a quarter to the API.
	minReservedDescriptors = 4096
)

func computeConnectionLimit(descriptorLimit uint64) int {
	quarter := descriptorLimit / 4
	reserved := min(max(quarter, minReservedDescriptors), descriptorLimit-quarter)
	return int(min(descriptorLimit-reserved, maxConnections))
}

// LimitConnections makes connections above the server's limit wait in the backlog of listener, or evict anonymous ones.
func LimitConnections(listener net.Listener) (net.Listener, error) {
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	return newSocketListener(listener, computeConnectionLimit(descriptors.Cur)), nil
}

// limitConcurrency makes a query wait for one of maxConcurrentQueries slots. A follower never ends, so it
// counts against maxFollowers instead.
func (s *Server) limitConcurrency(handle handler) handler {
	handleFollower := limitRequestCount(&s.followerCount, maxFollowers, "followers", handle)
	return func(w http.ResponseWriter, r *http.Request) error {
		if readParameters(r).getBool("follow") {
			return handleFollower(w, r)
		}
		ctx, cancel := context.WithTimeout(r.Context(), querySlotTimeout)
		defer cancel()
		if s.querySlots.Acquire(ctx, 1) != nil {
			return newHTTPError(http.StatusTooManyRequests, "the node has reached its limit of %d concurrent queries", maxConcurrentQueries)
		}
		writer := &queryWriter{ResponseWriter: w, server: s, remainingDelay: slowReaderDelay}
		defer writer.release()
		return handle(writer, r)
	}
}

// limitDownloads bounds backups and exports apart from the queries, which they would otherwise hold up for minutes.
func (s *Server) limitDownloads(handle handler) handler {
	return limitRequestCount(&s.downloadCount, maxDownloads, "backups and exports", handle)
}

// limitRequestCount refuses a request that would take openCount above limit.
func limitRequestCount(openCount *atomic.Int64, limit int64, description string, handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		defer openCount.Add(-1)
		if openCount.Add(1) > limit {
			return newHTTPError(http.StatusTooManyRequests, "the node has reached its limit of %d %s", limit, description)
		}
		return handle(w, r)
	}
}
