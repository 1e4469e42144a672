package agent

import (
	"sync"
	"time"
)

const (
	// snapshotStallFactor extends the timeout for a part of a snapshot, because a successor must load the cluster again.
	snapshotStallFactor = 10
	// maxStallTimeout bounds the growth of the timeout while the cell refuses the batches of every agent.
	maxStallTimeout = 5 * time.Minute
)

// stallDetector finds a holder whose renewals reach the cell while its batch does not. It outlasts a session, and is safe for
// concurrent use.
type stallDetector struct {
	mutex                 sync.Mutex
	isSending, isSnapshot bool
	// waitDuration is how long the batch in flight has waited while renewals succeeded, up to countedAt.
	waitDuration time.Duration
	countedAt    time.Time
	// timeout doubles with each lease that a stall has cost, until a batch is delivered. Zero means stalledProofAge.
	timeout time.Duration
	// isRestorePending reports that the batches wait for the client to resend what a restore has lost, which no standby can.
	isRestorePending bool
}

func (d *stallDetector) recordSendStart(isSnapshot bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSending, d.isSnapshot, d.waitDuration, d.countedAt = true, isSnapshot, 0, time.Now()
}

func (d *stallDetector) recordSendEnd(isDelivered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isDelivered {
		d.timeout = 0
	} else if d.isStalled() {
		d.timeout = min(2*max(d.timeout, stalledProofAge), maxStallTimeout)
	}
	d.isSending, d.isRestorePending = false, false
}

func (d *stallDetector) recordRestore() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRestorePending = true
}

// recordRenewal counts no time in which the cell did not answer, because a standby could not have delivered then either.
func (d *stallDetector) recordRenewal() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if elapsed := time.Since(d.countedAt); elapsed < 2*renewInterval {
		d.waitDuration += elapsed
	} else {
		d.waitDuration = 0
	}
	d.countedAt = time.Now()
}

func (d *stallDetector) isStalled() bool {
	timeout := max(d.timeout, stalledProofAge)
	if d.isSnapshot {
		timeout *= snapshotStallFactor
	}
	return d.isSending && !d.isRestorePending && d.waitDuration >= timeout
}

// getHolderState returns "" unless a standby should take over.
func (d *stallDetector) getHolderState() holderState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case !d.isStalled():
		return ""
	case d.isSnapshot:
		return holderStalledInSnapshot
	default:
		return holderStalled
	}
}
