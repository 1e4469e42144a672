package notify

import (
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

const (
	// claimLifetime ends the claim or the assignment of a node that looks healthy but neither renews nor releases it.
	claimLifetime        = 2 * requestTimeout
	claimRenewalInterval = claimLifetime / 3
)

// claimer holds a sender's side of its reports to the control log, one of which is in flight at a time.
type claimer struct {
	// finished has the positions that are done with, and are not in a report yet.
	finished     incident.ProgressReport
	isCommitting bool
	// hasFailed is set if the last report was not committed, so that the tracker may be out of date.
	hasFailed bool
	// knownPause is the last value of poster.pausedUntil, and committedPause that of the cursor, which sharePause has seen.
	knownPause     time.Duration
	committedPause time.Time
	// cursorID outlasts the moment in which the tracker has a renamed receiver and the sender does not.
	cursorID   uint64
	retryTimer retryTimer
}

// isClaimLive reports whether another node may still be sending what it has claimed.
func (s *sender) isClaimLive(node string) bool {
	return s.isLeaseLive(node, s.progress.Claims[node].At)
}

func (s *sender) listLiveForeignClaims() (claims []incident.Claim) {
	for node, claim := range s.progress.Claims {
		if node != s.NodeName && s.isClaimLive(node) {
			claims = append(claims, claim)
		}
	}
	return claims
}

// sharePause reports a pause that the endpoint has asked this node for, and makes a leader obey that of its predecessor.
func (s *sender) sharePause() {
	now, claims := s.Clock.Elapsed(), &s.claims
	switch committed := s.progress.PausedUntil; {
	case s.pausedUntil != claims.knownPause && s.isPaused():
		claims.finished.PausedUntil = s.Cell.GetCellTime().Add(s.pausedUntil - now).UTC()
	case s.isDelivering() && !committed.Equal(claims.committedPause):
		claims.committedPause = committed
		if remaining := committed.Sub(s.Cell.GetCellTime()); remaining > 0 && !s.isPaused() {
			s.pausedUntil = now + min(remaining, maxPause)
		}
	}
	claims.knownPause = s.pausedUntil
}

func (s *sender) isReportDue() bool {
	finished := &s.claims.finished
	isUnrequested := func(queued item) bool { return !queued.isRequested }
	if len(finished.Accepted)+len(finished.Skipped)+len(finished.Dropped)+len(finished.Refused) > 0 || !finished.PausedUntil.IsZero() ||
		slices.ContainsFunc(s.first.queue, isUnrequested) || slices.ContainsFunc(s.retry.queue, isUnrequested) {
		return true
	}
	claim, hasClaim := s.progress.Claims[s.NodeName]
	// A node that goes on sending keeps what has failed until its next report, which saves a commit for each failure.
	isReleaseDue := (len(s.held) == 0 || !s.isSending()) && slices.ContainsFunc(claim.Positions, func(position uint64) bool { return !s.held[position] })
	return isReleaseDue || hasClaim && s.Cell.GetCellTime().Sub(claim.At).Abs() > claimRenewalInterval
}

// commitProgress also runs on a node that has lost the leadership, whose last requests may have been accepted.
func (s *sender) commitProgress() {
	if s.claims.isCommitting || !s.hasQuorum() || s.Clock.Elapsed() < s.claims.retryTimer.dueTime || !s.isReportDue() {
		return
	}
	report := s.claims.finished
	s.claims.finished = incident.ProgressReport{}
	report.EndpointKey = s.endpoint.Key
	report.CursorID = s.claims.cursorID
	report.Node = s.NodeName
	report.Claimed = slices.Sorted(maps.Keys(s.held))
	for _, node := range slices.Sorted(maps.Keys(s.progress.Claims)) {
		if node != s.NodeName && s.isSending() && !s.isClaimLive(node) {
			report.Preempted = append(report.Preempted, node)
		}
	}
	for _, queue := range [][]item{s.first.queue, s.retry.queue} {
		for index := range queue {
			if queued := &queue[index]; queued.isTracked && !queued.isRequested {
				report.Attempts = append(report.Attempts, incident.OpeningAttempt{Position: queued.position, Group: queued.event.Incident.ID, Key: queued.event.Key})
			}
			queue[index].isRequested = true
		}
	}
	s.claims.isCommitting = true
	s.propose(report.NewCommand(), func(err error) { s.finishCommit(&report, err) })
}

func (s *sender) finishCommit(report *incident.ProgressReport, err error) {
	s.claims.isCommitting, s.claims.hasFailed = false, err != nil
	s.claims.retryTimer = retryTimer{}
	if err != nil {
		s.claims.retryTimer.schedule(s.Clock.Elapsed(), true, 0)
		// The report may have been applied, and Refused must not count twice. So it is not repeated.
		finished := &s.claims.finished
		finished.Accepted = append(finished.Accepted, report.Accepted...)
		finished.Skipped = append(finished.Skipped, report.Skipped...)
		finished.Dropped = append(finished.Dropped, report.Dropped...)
		return
	}
	for _, position := range slices.Concat(report.Accepted, report.Skipped, report.Dropped) {
		delete(s.held, position)
	}
	for _, queue := range [][]item{s.first.queue, s.retry.queue} {
		for index := range queue {
			queued := &queue[index]
			isAttempt := func(attempt incident.OpeningAttempt) bool { return attempt.Position == queued.position }
			queued.isRecorded = queued.isRecorded || queued.isTracked && queued.isRequested && slices.ContainsFunc(report.Attempts, isAttempt)
		}
	}
	s.scheduleAdvance()
}
