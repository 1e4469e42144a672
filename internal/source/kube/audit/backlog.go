package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// maxBacklogWrites bounds a writeBacklog at about 30 MiB. Only the API server's retries deliver further writes.
const maxBacklogWrites = 10_000

var errBacklogPending = errors.New("the cell has not stored earlier writes yet")

// writeBacklog holds, by ID, the foreign writes that the cell has not stored. The API server gives up their batch after about 80 s.
type writeBacklog struct {
	mutex  sync.Mutex
	writes map[string]api.ForeignWrite
	// droppedCount counts the writes that found it full, or have expired in it.
	droppedCount atomic.Int64
}

func (b *writeBacklog) addWrites(writes []api.ForeignWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, write := range writes {
		if _, isKnown := b.writes[write.ID]; isKnown || len(b.writes) < maxBacklogWrites {
			b.writes[write.ID] = write
		} else {
			b.droppedCount.Add(1)
		}
	}
}

func (b *writeBacklog) removeWrites(writes []api.ForeignWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, write := range writes {
		delete(b.writes, write.ID)
	}
}

func (b *writeBacklog) countWrites() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.writes)
}

// listWrites drops the writes that are older than api.MaxAuditAge, and returns the others, oldest first.
func (b *writeBacklog) listWrites() []api.ForeignWrite {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	countBefore := len(b.writes)
	maps.DeleteFunc(b.writes, func(_ string, write api.ForeignWrite) bool { return time.Since(write.Time) > api.MaxAuditAge })
	b.droppedCount.Add(int64(countBefore - len(b.writes)))
	return slices.SortedFunc(maps.Values(b.writes), func(first, second api.ForeignWrite) int { return first.Time.Compare(second.Time) })
}

// storeWrites sends writes to the cell, or adds them to the backlog and returns an error. It does not wait for a cell that is
// known to fail, so that later batches get one of batchSlots.
func (r *Receiver) storeWrites(ctx context.Context, writes []api.ForeignWrite) error {
	err := errBacklogPending
	if len(writes) == 0 || r.backlog.countWrites() == 0 {
		err = r.sendWrites(ctx, writes)
	}
	if err != nil {
		r.backlog.addWrites(writes)
		return fmt.Errorf("report %d writes across tenants: %w", len(writes), err)
	}
	return nil
}

// sendWrites removes from the backlog each of writes that the cell stores or refuses as invalid.
func (r *Receiver) sendWrites(ctx context.Context, writes []api.ForeignWrite) error {
	for chunk := range slices.Chunk(writes, api.MaxAuditItems) {
		_, err := r.sendReport(ctx, api.AuditReport{Writes: chunk})
		if err == nil || client.GetStatusCode(err) == http.StatusBadRequest {
			r.backlog.removeWrites(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
