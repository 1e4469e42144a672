// Package batch defines what the stages of a ledger share: the context of the current batch, and their messages.
package batch

import (
	"cmp"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/settings"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Purpose says why the stages run.
type Purpose uint8

// The purposes.
const (
	// Actions is a batch of actions, none of which is a snapshot.
	Actions Purpose = iota
	// Snapshot is one snapshot.
	Snapshot
	// Restore rebuilds the contents from a checkpoint. No rule is evaluated.
	Restore
	// Rescan evaluates conditions after something other than an action changed them. Nothing is a violation.
	Rescan
	// Rebuild is a Rescan of all subjects that ignores which conditions they were in.
	Rebuild
)

// Context is constant during a batch. Only the Ledger writes it.
type Context struct {
	// Heap has the state of all stages. What a batch frees stays readable until its end, and while HasViews is set.
	Heap    *offheap.Heap
	Purpose Purpose
	// Actions is empty for a Rescan or Rebuild.
	Actions  []*action.Action
	Now      time.Time
	Settings *settings.Settings
	Rules    rules.Registry
	// SnapshotSubjects holds, during a Snapshot without feature.SnapshotRules, the conditions from before it, reduced to their SnapshotFields.
	SnapshotSubjects map[rules.ConditionID]struct{}
	// FormerQuotaTenants holds, during a Snapshot with named counters and no put_quota, the tenants whose put_quota was reported as exceeded.
	FormerQuotaTenants map[string]bool
	// EpochBase is the last Stamp of all earlier epochs.
	EpochBase Stamp
	// NewestVersion is that of the epoch's last action, in this batch or an earlier one.
	NewestVersion int64
	// OrdersEarlierEpochs makes GetVersion count back from 0 through the earlier epochs. It is set only during an inspection.
	OrdersEarlierEpochs bool
	// HasViews reports that a frozen view may still be read, and FreezeCount is the number of views so far.
	HasViews    bool
	FreezeCount uint64
}

// Stamp identifies an action among those of all epochs. It is the version plus EpochBase, modulo 2^64.
type Stamp = int64

// GetStamp returns the stamp of an action of the batch.
func (c *Context) GetStamp(actionIndex uint32) Stamp {
	return c.EpochBase + c.Actions[actionIndex].Version
}

// getAge returns the distance from stamp to the newest action.
func (c *Context) getAge(stamp Stamp) uint64 { return uint64(c.EpochBase + c.NewestVersion - stamp) }

// CompareStamps orders the older stamp first, even if the stamps have wrapped around between them.
func (c *Context) CompareStamps(a, b Stamp) int { return cmp.Compare(c.getAge(b), c.getAge(a)) }

// GetVersion returns the version of a stamp, or 0 if it belongs to an earlier epoch.
func (c *Context) GetVersion(stamp Stamp) int64 {
	if c.getAge(stamp) >= uint64(c.NewestVersion) && !c.OrdersEarlierEpochs {
		return 0
	}
	return stamp - c.EpochBase
}
