package audit

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// reception is the newest run of batches, between which the API server can have dropped none.
type reception struct {
	mutex sync.Mutex
	// Both times are zero until the first batch.
	startTime, lastBatchTime time.Time
}

func (r *reception) recordBatch(at time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastBatchTime.IsZero() || at.Sub(r.lastBatchTime) > api.AuditRetryPeriod {
		r.startTime = at
	}
	r.lastBatchTime = at
}

func (r *reception) getTimes() (startTime, lastBatchTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.startTime, r.lastBatchTime
}

// sendState tells the cell what the receiver has received and holds, if that has changed or livenessInterval has passed.
func (r *Receiver) sendState(ctx context.Context, isStopping bool) error {
	state := api.AuditReceiverState{
		ID: r.id, IsStopping: isStopping,
		PendingCount: r.backlog.countWrites() + r.suspects.countEvents(), DroppedCount: int(r.backlog.droppedCount.Load() + r.suspects.droppedCount.Load()),
	}
	if !r.isStateAccepted.Load() && state.PendingCount > 0 {
		// Only a reply says whether the cell accepts a state, and a receiver that holds writes sends no other report.
		if _, err := r.sendReport(ctx, api.AuditReport{}); err != nil {
			return err
		}
	}
	startTime, lastBatchTime := r.reception.getTimes()
	isDue := state != r.reportedState || time.Since(r.stateReportedAt) >= livenessInterval || !startTime.Equal(r.reportedStartTime)
	if !isDue || !r.isStateAccepted.Load() {
		return nil
	}
	described := state
	if !startTime.IsZero() {
		described.Reception = &api.AuditReception{StartAgeMilliseconds: time.Since(startTime).Milliseconds(), EndAgeMilliseconds: time.Since(lastBatchTime).Milliseconds()}
	}
	if _, err := r.sendReport(ctx, api.AuditReport{Receiver: &described}); err != nil {
		return err
	}
	r.reportedState, r.stateReportedAt, r.reportedStartTime = state, time.Now(), startTime
	return nil
}

// sendReport also learns whether the cell accepts api.AuditReport.Receiver. That ends if the cluster moves to an older cell.
func (r *Receiver) sendReport(ctx context.Context, report api.AuditReport) (api.AuditReply, error) {
	reply, err := r.options.Cell.SendAuditReport(ctx, r.options.Cluster, report)
	if err == nil || report.Receiver != nil && client.GetStatusCode(err) == http.StatusBadRequest {
		r.isStateAccepted.Store(err == nil && reply.AcceptsReceiver)
	}
	return reply, err
}
