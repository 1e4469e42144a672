package incident

import (
	"cmp"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A cell that starts empty outside a fleet cannot know that it has a predecessor, and a webhook discards an opening whose key
// the predecessor has used. So the keys of an incident whose action may be a resent one name the time of its opening.
//
// An incident that opened before feature.TimedKeys has plain keys. That loses a page only if a further breach joins it, so
// it is then sent once more, under a key that names this cell's time.

const (
	// minResendAge is the least time between an action whose incident a predecessor has resolved, and the attachment here.
	minResendAge = time.Minute
	// resendPeriod is how long after an attachment an action that states no time counts as resent, before feature.TimedKeys.
	resendPeriod = 10 * time.Minute
)

// mayBeResent reports whether a predecessor that the cell does not know of may have evaluated the action of alert.
func (s *State) mayBeResent(alert *api.Alert) bool {
	tracked := s.findCluster(alert.Cluster)
	if !s.hasFeature(feature.ResentBreachPages) || alert.ID == "" || s.hasPredecessor(tracked) {
		return false
	}
	attachedAt := tracked.AttachedAt
	if tracked.AttachedEpoch == "" {
		attachedAt = cmp.Or(attachedAt, s.Time)
	}
	if alert.Time.IsZero() {
		return s.hasFeature(feature.TimedKeys) || s.Time.Sub(attachedAt) < resendPeriod
	}
	return attachedAt.Sub(alert.Time) >= minResendAge
}

// assignTimedKey precedes the first event of opened.
func (s *State) assignTimedKey(opened *Record) {
	if opened.MayBeResent && s.hasFeature(feature.TimedKeys) {
		opened.MayBeResent, opened.HasTimedKey = false, true
	}
}

// recordRecurrence precedes the addition of a breach to the open record r. A webhook gets no event of the member of a group.
// It reports whether the breach is a recurrence whose page a webhook may lack.
func (r *Record) recordRecurrence(now time.Time) bool {
	isRecurrence := r.MayBeResent && r.AnnouncedAt.IsZero() && r.Group == "" && !r.members.isActive()
	if isRecurrence && r.RecurredAt.IsZero() {
		r.RecurredAt = now
	}
	return isRecurrence
}

// repeatsAtOnce reports whether the page for the recurrence added precedes restoreGracePeriod, which a brief one would not outlast.
func (s *State) repeatsAtOnce(added *Record) bool {
	return s.hasFeature(feature.ImmediateRecurrencePages) && added.FirstAlertID != ""
}

// awaitsRepetition reports whether r is to be sent again, once restoreGracePeriod has let the source resend the repair too.
func (r *Record) awaitsRepetition() bool {
	return !r.RecurredAt.IsZero() && r.AnnouncedAt.IsZero() && !r.Muted && r.Group == "" && r.members.isActive()
}

func (r *Record) isRepetitionDue(checkedAt time.Time) bool {
	return r.awaitsRepetition() && checkedAt.Sub(r.RecurredAt) >= restoreGracePeriod
}

// repeatOpening applies no filter, because an endpoint that has the earlier opening must get the resolution.
func (s *State) repeatOpening(open *Record) {
	open.AnnouncedAt = s.Time
	open.Deliveries = cloneValues(open.Deliveries, func(known Delivery) Delivery {
		known.HasOpening = false
		return known
	})
	s.forgetEvents(open)
	open.OpenedEvent = s.appendEvent(open)
}
