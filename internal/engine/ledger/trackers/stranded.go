package trackers

// These methods implement namedcounter.Timers. A stranded counter is timed as a withdrawal is.

func (t *inventoryTracker) SetTimer(counter string, isRunning bool) {
	if timer := (withdrawal{kind: strandedCounter, name: counter}); isRunning {
		t.addWithdrawal(timer)
	} else {
		t.endWithdrawal(timer)
	}
}

func (t *inventoryTracker) HasTimerExpired(counter string) bool {
	timer := withdrawal{kind: strandedCounter, name: counter}
	record := t.withdrawals.Find(timer.getKey())
	return record != 0 && t.getWithdrawal(record).isActive
}
