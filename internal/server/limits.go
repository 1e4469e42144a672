package server

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// Limits that bound the server's memory, together with those in body.go.
const (
	// MaxConnections is for the listener to enforce.
	MaxConnections       = 16384
	maxHeaderBytes       = 16 << 10
	maxFollowers         = 8192
	maxFleetRequests     = 256
	maxConcurrentQueries = 64
	querySlotTimeout     = 5 * time.Second
)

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
		defer s.querySlots.Release(1)
		return handle(w, r)
	}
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
