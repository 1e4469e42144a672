package notify

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// windowLength is the number of positions that a lane selects at once.
	windowLength = 256
	// slowRequestAge is the age from which a first attempt no longer counts against the concurrency of its lane.
	slowRequestAge = 250 * time.Millisecond
)

// protocol is the way in which one kind of endpoint is notified. Each call calls done once, on the loop.
type protocol interface {
	// getBatchLength returns how many of the queued items one request can take now, which may be 0.
	getBatchLength(queue []item, laneRequestCount int) int
	sendItems(items []item, done func(error))
	// isBusy reports whether no further request may start.
	isBusy() bool
	// prepareRefresh is called at every advance of a node that does not deliver.
	prepareRefresh()
	// sendRefresh sends what the leader repeats every refreshInterval.
	sendRefresh(done func(error))
	// sendOutage reports a change in this node's quorum.
	sendOutage(reported outage, done func(error))
}

// item is one notification: an event, or else an alert.
type item struct {
	position uint64
	event    *incident.Event
	alert    *api.Alert
	// isRequested is set once a claim for the position has been proposed.
	isRequested bool
	// isReplaced marks the opening of a group that is sent without a claim, because an update has replaced it.
	isReplaced bool
	// isTracked marks the opening of a group for a webhook, which is sent only once its attempt isRecorded in the control log.
	isTracked, isRecorded bool
}

func (i item) isGroupOpening() bool {
	return i.event != nil && len(i.event.Incident.Clusters) > 0 && i.event.Incident.Resolution == ""
}

// lane sends one window of positions after another.
type lane struct {
	queue        []item
	isLoading    bool
	requestCount int
	// slowCount is the number of its requests that are older than slowRequestAge.
	slowCount int
	// lastSelected is where the next window begins.
	lastSelected uint64
}

func (l *lane) isIdle() bool { return len(l.queue) == 0 && !l.isLoading && l.requestCount == 0 }

// sender serves one endpoint. A position is selected into a lane, claimed in the control log, sent, and reported as
// accepted. Retries have their own lane, so that a message which is always refused delays no later one.
//
// Invariant: held has exactly the positions that are loading, queued, in flight, or finished but not yet committed.
type sender struct {
	poster
	protocol  protocol
	isRemoved bool
	// wasSending is the result of isSending at the last advance.
	wasSending bool

	progress       incident.Progress
	first, retry   lane
	retryTimer     retryTimer
	hasRetryFailed bool
	held           map[uint64]bool
	claims         claimer
	periodic       periodicSender
	// groupOpenings has the group's ID for at least each held position that opens one.
	groupOpenings map[uint64]string
}

func newSender(notifier *Notifier, endpoint config.Endpoint) *sender {
	s := &sender{poster: poster{Notifier: notifier, endpoint: endpoint}, held: map[uint64]bool{}, groupOpenings: map[uint64]string{}}
	if endpoint.Webhook != nil {
		s.protocol = &webhook{poster: &s.poster}
	} else {
		s.protocol = &alertmanager{poster: &s.poster}
	}
	return s
}

func (s *sender) isSending() bool { return !s.isRemoved && !s.isPaused() && s.isDelivering() }

// isIdle reports whether the sender has nothing in flight and nothing to commit.
func (s *sender) isIdle() bool {
	return len(s.held) == 0 && !s.claims.isCommitting && !s.failover.isCommitting && !s.periodic.isInFlight && len(s.progress.Claims[s.NodeName].Positions) == 0
}

func (s *sender) advance() {
	s.progress = s.Tracker.GetProgress(&s.endpoint)
	s.claims.cursorID = cmp.Or(s.progress.CursorID, s.claims.cursorID)
	if !s.isRemoved {
		s.refreshAssignment(s.hasUntriedRequests())
	}
	if !s.isDelivering() {
		s.resetTimer(&s.retryTimer)
	}
	s.sharePause()
	if !s.wasSending {
		// Another node may have tried the earlier positions. While this one sends, an accepted position proves no such
		// attempt, because the cursor accepts a filtered event, or that of a group's member, at once.
		s.first.lastSelected = max(s.first.lastSelected, s.progress.HighestAccepted)
	}
	s.wasSending = s.isSending()
	if !s.isSending() && len(s.retry.queue) > 0 {
		// The next window begins with the items that have had no attempt, or the same ones could be left out each time.
		s.retry.lastSelected = s.retry.queue[0].position - 1
	}
	for _, current := range []*lane{&s.first, &s.retry} {
		if s.isSending() {
			s.startRequests(current)
		} else {
			s.releaseItems(current.queue)
			current.queue = nil
		}
	}
	if s.isSending() && s.progress.PendingCount > 0 {
		s.selectFirstAttempts()
		s.selectRetries()
	}
	s.commitProgress()
	s.sendPeriodicRequests()
}

// hasUntriedRequests reports whether a request is queued, in flight or due.
func (s *sender) hasUntriedRequests() bool {
	now := s.Clock.Elapsed()
	isRetryDue := s.progress.PendingCount > 0 && !s.hasRetryFailed && now >= s.retryTimer.dueTime
	return !s.first.isIdle() || !s.retry.isIdle() || isRetryDue || now >= s.periodic.refreshTimer.dueTime
}

func (s *sender) releaseItems(items []item) {
	for _, released := range items {
		delete(s.held, released.position)
	}
}

// selectFirstAttempts leaves to the retries whatever it passes over.
func (s *sender) selectFirstAttempts() {
	if len(s.first.queue) > 0 || s.first.isLoading {
		return
	}
	span := incident.Span{After: s.first.lastSelected, Last: s.progress.LastDeliverable}
	s.first.lastSelected = max(s.first.lastSelected, cmp.Or(s.selectWindow(&s.first, span), span.Last))
}

// selectRetries cycles through the positions whose first attempt has failed or was passed over.
func (s *sender) selectRetries() {
	now := s.Clock.Elapsed()
	if !s.retry.isIdle() {
		return
	}
	if s.hasRetryFailed {
		s.hasRetryFailed = false
		s.scheduleRetry(&s.retryTimer)
	}
	if now < s.retryTimer.dueTime {
		return
	}
	span := incident.Span{After: s.retry.lastSelected, Last: max(s.progress.HighestAccepted, s.first.lastSelected)}
	s.retry.lastSelected = s.selectWindow(&s.retry, span)
	if span.After == 0 && s.retry.isIdle() {
		s.retryTimer.schedule(now, false, 0)
	}
}

// selectWindow fills the lane from span. It returns the last position of a full window, and otherwise 0.
func (s *sender) selectWindow(current *lane, span incident.Span) uint64 {
	foreignClaims := s.listLiveForeignClaims()
	positions := s.Tracker.ListSendable(&s.endpoint, span, windowLength, func(position uint64) bool {
		return s.held[position] || slices.ContainsFunc(foreignClaims, func(claim incident.Claim) bool { return claim.Has(position) })
	})
	if len(positions) == 0 {
		return 0
	}
	if s.endpoint.Webhook != nil && s.endpoint.Webhook.GetMode() == config.WebhookAlerts {
		s.loadAlerts(current, positions)
	} else {
		s.loadEvents(current, positions)
	}
	if len(positions) < windowLength {
		return 0
	}
	return positions[len(positions)-1]
}

// loadEvents passes over the resolution of a group while it holds a replaced opening, which the cursor no longer awaits.
// That opening has a key of its own, so it would open the page again if it arrived later. It loads the unconfirmed
// openings of a group in place of its resolution, which the retries then select.
func (s *sender) loadEvents(current *lane, positions []uint64) {
	maps.DeleteFunc(s.groupOpenings, func(position uint64, _ string) bool { return !s.held[position] })
	heldGroups := slices.Collect(maps.Values(s.groupOpenings))
	for _, event := range s.Tracker.ListEvents(&s.endpoint, positions) {
		if event.Incident.Resolution != "" && slices.Contains(heldGroups, event.Incident.ID) {
			continue
		}
		for _, opening := range event.UnconfirmedOpenings {
			s.enqueueEvent(current, item{position: opening.Position, event: &opening, isRequested: true, isReplaced: true})
		}
		if loaded := (item{position: event.Position, event: &event}); len(event.UnconfirmedOpenings) == 0 {
			loaded.isTracked = loaded.isGroupOpening() && s.endpoint.Webhook != nil
			s.enqueueEvent(current, loaded)
		}
	}
}

func (s *sender) enqueueEvent(current *lane, loaded item) {
	if loaded.isGroupOpening() {
		s.groupOpenings[loaded.position] = loaded.event.Incident.ID
	}
	s.held[loaded.position] = true
	current.queue = append(current.queue, loaded)
}

func (s *sender) loadAlerts(current *lane, positions []uint64) {
	current.isLoading = true
	for _, position := range positions {
		s.held[position] = true
	}
	var alerts map[uint64]*api.Alert
	var err error
	s.alertReader.Submit(func() { alerts, err = readAlerts(s.Cell, positions) }, func() {
		current.isLoading = false
		for _, position := range positions {
			switch alert := alerts[position]; {
			case err != nil:
				delete(s.held, position)
				s.recordFailure(current)
			case alert == nil:
				s.claims.finished.Dropped = append(s.claims.finished.Dropped, position)
			case !s.Tracker.IsAlertDelivered(alert, &s.endpoint):
				s.claims.finished.Skipped = append(s.claims.finished.Skipped, position)
			default:
				current.queue = append(current.queue, item{position: position, alert: alert})
			}
		}
		s.scheduleAdvance()
	})
}

// readAlerts reads each run of consecutive positions with one query.
func readAlerts(cell Cell, positions []uint64) (map[uint64]*api.Alert, error) {
	alerts := map[uint64]*api.Alert{}
	start := 0
	for index, position := range positions {
		if index+1 < len(positions) && positions[index+1] == position+1 {
			continue
		}
		run, err := cell.ReadAlerts(positions[start]-1, position)
		if err != nil {
			return nil, err
		}
		for runIndex := range run {
			alerts[run[runIndex].Seq] = &run[runIndex]
		}
		start = index + 1
	}
	return alerts, nil
}

// startRequests sends the queued items whose claim is committed.
func (s *sender) startRequests(current *lane) {
	claim := s.progress.Claims[s.NodeName]
	isAllowed := func(queued item) bool {
		return queued.isRequested && queued.isRecorded == queued.isTracked && (queued.isReplaced || claim.Has(queued.position))
	}
	// If a claim takes longer than the interval between a group's updates, each opening is replaced before it is claimed.
	for index := range current.queue {
		if queued := &current.queue[index]; queued.isRequested && !s.claims.isCommitting && !isAllowed(*queued) && queued.isGroupOpening() {
			queued.isReplaced = !s.claims.hasFailed && s.Tracker.IsOpeningReplaced(&s.endpoint, queued.event)
		}
	}
	current.queue = slices.DeleteFunc(current.queue, func(queued item) bool {
		isRefused := queued.isRequested && !s.claims.isCommitting && !isAllowed(queued)
		if isRefused {
			delete(s.held, queued.position)
		}
		return isRefused
	})
	for {
		claimedCount := slices.IndexFunc(current.queue, func(queued item) bool { return !isAllowed(queued) })
		if claimedCount < 0 {
			claimedCount = len(current.queue)
		}
		countedRequests := current.requestCount - min(current.slowCount, windowLength-webhookConcurrency)
		batch := current.queue[:s.protocol.getBatchLength(current.queue[:claimedCount], countedRequests)]
		if len(batch) == 0 {
			return
		}
		current.queue = current.queue[len(batch):]
		s.sendBatch(current, batch)
	}
}

func (s *sender) sendBatch(current *lane, batch []item) {
	current.requestCount++
	if batch[0].isTracked {
		s.Tracker.RefreshOpening(&s.endpoint, batch[0].event)
	}
	var isFinished, isSlow bool
	if current == &s.first {
		s.Loop.PostAfter(slowRequestAge, func() {
			if isSlow = !isFinished; isSlow {
				current.slowCount++
				s.scheduleAdvance()
			}
		})
	}
	s.protocol.sendItems(batch, func(err error) {
		isFinished = true
		if isSlow {
			current.slowCount--
		}
		s.finishRequest(current, batch, err)
	})
}

func (s *sender) finishRequest(current *lane, batch []item, err error) {
	current.requestCount--
	if err != nil {
		if batch[0].isRecorded && errors.Is(err, errWithoutEffect) {
			s.claims.finished.Refused = append(s.claims.finished.Refused, batch[0].position)
		}
		s.releaseItems(batch)
		s.recordFailure(current)
		return
	}
	for _, accepted := range batch {
		s.claims.finished.Accepted = append(s.claims.finished.Accepted, accepted.position)
	}
}

func (s *sender) recordFailure(current *lane) {
	if current == &s.retry {
		s.hasRetryFailed = true
	} else if s.retryTimer.delay == 0 {
		s.scheduleRetry(&s.retryTimer)
	}
}
