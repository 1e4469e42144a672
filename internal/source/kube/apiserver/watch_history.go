package apiserver

import (
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// watchHistory records whether a watch was open when its kind ceased to be served. The API server keeps such a watch for
// another second, in which it delivers the last events. No later request can show them.
//
// It outlasts a call of WatchCommits, because each of several deleted definitions restarts the watches.
type watchHistory struct {
	// newestWatches maps Kind.String() to a watchRecord.
	newestWatches sync.Map
}

type watchRecord struct {
	requestedAt      time.Time
	wasOpenAtRemoval bool
}

// recordResponse takes the result of a watch request that was sent at requestedAt.
func (h *watchHistory) recordResponse(kind *commit.Kind, requestedAt time.Time, err error) {
	if err == nil {
		h.newestWatches.Store(kind.String(), watchRecord{requestedAt: requestedAt})
		return
	}
	newest, found := h.newestWatches.Load(kind.String())
	if found && apierrors.IsNotFound(err) && time.Since(newest.(watchRecord).requestedAt).Seconds() < float64(watchTimeoutSeconds) {
		h.newestWatches.CompareAndSwap(kind.String(), newest, watchRecord{wasOpenAtRemoval: true})
	}
}

func (h *watchHistory) wasWatchedAtRemoval(kind *commit.Kind) bool {
	newest, found := h.newestWatches.Load(kind.String())
	return found && newest.(watchRecord).wasOpenAtRemoval
}
