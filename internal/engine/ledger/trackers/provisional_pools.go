package trackers

import (
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
)

// completePool returns body with what a source that lacks some parts of the pool cannot state.
func (t *inventoryTracker) completePool(body *action.PutPool) *action.PutPool {
	if body.Incomplete || !t.Settings.Has(feature.ProvisionalPools) {
		return body
	}
	if body.Provisional {
		body = new(*body)
		// Outside a snapshot the source knows what the missing parts had, and sends a partial body itself.
		body.Partial = body.Partial || t.Purpose == batch.Snapshot
		if record := t.poolDedications.Find(body.Name); record != 0 && body.Tenant == "" {
			body.Tenant = strings.Clone(t.poolDedications.GetValue(record))
		}
	}
	if body.Node == "" && body.Tenant != "" {
		t.poolDedications.Put(body.Name, body.Tenant)
	} else {
		t.poolDedications.RemoveKey(body.Name)
	}
	return body
}
