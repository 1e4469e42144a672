package trackers

import (
	"math"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var withdrawalChecks = rules.SelectChecks[rules.WithdrawalView]()

// withdrawalKind says what is withdrawn. The values are stored.
type withdrawalKind int64

const (
	withdrawnResource withdrawalKind = iota
	withdrawnPool
	incompletePool
	// withdrawnCounter is never a finding, because a device that was replaced is not published again.
	withdrawnCounter
	// strandedCounter is only a timer. The condition is that of the named counter.
	strandedCounter
)

// withdrawal is a limit that is in force but not published.
type withdrawal struct {
	kind       withdrawalKind
	name, node string
	// sinceMilliseconds is the ledger's clock when it began.
	sinceMilliseconds int64
	isActive          bool
}

func (w *withdrawal) isWaiting() bool { return !w.isActive && w.kind != withdrawnCounter }

// getKey returns the same key for a pool that is deleted or incomplete.
func (w *withdrawal) getKey() string {
	switch w.kind {
	case withdrawnResource:
		return records.JoinKey("resource", w.node, w.name)
	case withdrawnCounter:
		return records.JoinKey("counter", w.name)
	case strandedCounter:
		return records.JoinKey("stranded", w.name)
	default:
		return records.JoinKey("pool", w.name)
	}
}

// GetSubject implements rules.View.
func (w *withdrawal) GetSubject() api.Subject {
	if w.kind == withdrawnResource {
		return cloneSubject(api.Subject{Node: w.node, Counter: w.name})
	}
	return cloneSubject(api.Subject{Pool: w.name})
}

// AppendTenants implements rules.View.
func (w *withdrawal) AppendTenants(tenants []string) []string { return tenants }

// IsOverdue implements rules.WithdrawalView.
func (w *withdrawal) IsOverdue() bool { return w.isActive && w.kind != strandedCounter }

// withdrawalTable is the part of inventoryTracker that holds the withdrawals.
type withdrawalTable struct {
	withdrawals       records.Table
	withdrawalsByNode records.Multimap
	// waitingWithdrawals lists, under the empty key, those that can still become a finding.
	waitingWithdrawals records.Multimap
	// nextDeadlineMilliseconds is at most the time at which the first of them does.
	nextDeadlineMilliseconds int64
	masks                    conditionMasks
	// changes has, by key, a former state of each overdue withdrawal that the current action touched.
	changes records.Changes[string, withdrawal]
}

func decodeWithdrawal(value string) (withdrawal, error) {
	reader := records.NewReader(value)
	decoded := withdrawal{withdrawalKind(reader.ReadInteger()), reader.ReadString(), reader.ReadString(), reader.ReadInteger(), reader.ReadFlag()}
	if decoded.kind > strandedCounter {
		reader.Fail()
	}
	return decoded, reader.Finish()
}

func (t *inventoryTracker) getWithdrawal(record handle) withdrawal {
	return requireDecoded(decodeWithdrawal(t.withdrawals.GetValue(record)))
}

// addWithdrawal begins a withdrawal. One with the same key continues, with the kind and node of added.
func (t *inventoryTracker) addWithdrawal(added withdrawal) {
	added.sinceMilliseconds = t.getNowMilliseconds()
	if record := t.withdrawals.Find(added.getKey()); record != 0 {
		former := t.getWithdrawal(record)
		added.sinceMilliseconds, added.isActive = former.sinceMilliseconds, former.isActive
		if added == former {
			return
		}
		t.deleteWithdrawalRecord(record)
	}
	t.storeWithdrawal(added)
}

func (t *inventoryTracker) storeWithdrawal(added withdrawal) {
	value := t.value.Reset().WriteInteger(int64(added.kind)).WriteStrings(added.name, added.node).WriteInteger(added.sinceMilliseconds).WriteFlag(added.isActive)
	record := t.withdrawals.Add(added.getKey(), value.String())
	t.withdrawalsByNode.Add(added.node, record)
	if added.isWaiting() {
		t.waitingWithdrawals.Add("", record)
		t.nextDeadlineMilliseconds = min(t.nextDeadlineMilliseconds, added.sinceMilliseconds+rules.WithdrawalDelay.Milliseconds())
	}
}

func (t *inventoryTracker) deleteWithdrawalRecord(record handle) withdrawal {
	removed := t.getWithdrawal(record)
	t.withdrawalsByNode.Remove(removed.node, record)
	if removed.isWaiting() {
		t.waitingWithdrawals.Remove("", record)
	}
	t.withdrawals.Remove(record)
	return removed
}

func (t *inventoryTracker) restoreWithdrawal(key, value string) error {
	restored, err := decodeWithdrawal(value)
	if err != nil || restored.getKey() != key {
		return records.ErrMalformed
	}
	t.storeWithdrawal(restored)
	return nil
}

// endWithdrawal removes the withdrawal that has the key of ended, if there is one.
func (t *inventoryTracker) endWithdrawal(ended withdrawal) {
	if t.withdrawals.Len() == 0 {
		return
	}
	if record := t.withdrawals.Find(ended.getKey()); record != 0 {
		t.removeWithdrawal(record)
	}
}

func (t *inventoryTracker) removeWithdrawal(record handle) {
	if removed := t.deleteWithdrawalRecord(record); removed.isActive {
		t.changes.Touch(removed.getKey(), removed)
	}
}

func (t *inventoryTracker) getNowMilliseconds() int64 { return max(t.Now.UnixMilli(), 0) }

func (t *inventoryTracker) hasDueWithdrawals() bool {
	return t.waitingWithdrawals.Count("") > 0 && t.getNowMilliseconds() >= t.nextDeadlineMilliseconds
}

// activateWithdrawals marks each withdrawal that has lasted rules.WithdrawalDelay.
func (t *inventoryTracker) activateWithdrawals() {
	t.nextDeadlineMilliseconds = math.MaxInt64
	for record := range t.waitingWithdrawals.All("") {
		waiting := t.getWithdrawal(record)
		if deadline := waiting.sinceMilliseconds + rules.WithdrawalDelay.Milliseconds(); t.getNowMilliseconds() < deadline {
			t.nextDeadlineMilliseconds = min(t.nextDeadlineMilliseconds, deadline)
			continue
		}
		t.deleteWithdrawalRecord(record)
		waiting.isActive = true
		t.storeWithdrawal(waiting)
		t.changes.Touch(waiting.getKey(), waiting)
		if waiting.kind == strandedCounter {
			t.counters.TouchStrandedCounter(waiting.name)
		}
	}
}

func (t *inventoryTracker) TouchAll() {
	for _, key := range t.withdrawals.ListKeys() {
		if current := t.getWithdrawal(t.withdrawals.Find(key)); current.isActive {
			t.changes.Touch(key, current)
		}
	}
}

func (t *inventoryTracker) FinishAction(reporter *report.Reporter) {
	for key, current := range t.changes.All() {
		record := t.withdrawals.Find(key)
		current.isActive = record != 0 && t.getWithdrawal(record).isActive
		evaluateSubject[rules.WithdrawalView](reporter, withdrawalChecks, &current, &t.masks, key)
	}
	t.changes.Reset()
}

func (t *inventoryTracker) answer(query *report.Query) bool {
	current := withdrawal{kind: withdrawnResource, name: query.Subject.Counter, node: query.Subject.Node}
	if query.Subject.Pool != "" {
		current = withdrawal{kind: withdrawnPool, name: query.Subject.Pool}
	}
	record := t.withdrawals.Find(current.getKey())
	current.isActive = record != 0 && t.getWithdrawal(record).isActive
	return report.Answer[rules.WithdrawalView](query, withdrawalChecks, &current)
}
