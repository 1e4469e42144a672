package incident

import (
	"context"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// LimitBreach is a tenant that exceeds a limit across clusters.
type LimitBreach api.LimitBreach

func (b LimitBreach) getKey() api.ConditionKey {
	return api.ConditionKey(string(api.IncidentFleetLimitExceeded) + "/" + b.Limit + "/" + b.Tenant)
}

// BegunBreach is a breach with the escaped text of its incident.
type BegunBreach struct {
	LimitBreach
	Severity api.Severity `json:"severity"`
	Summary  string       `json:"summary"`
	Details  []string     `json:"details"`
}

// LimitUpdate is the leader's statement of the breaches that have begun and ended.
type LimitUpdate struct {
	// Number must be the next one, so that no update applies twice or after a later one.
	Number uint64        `json:"number"`
	Begun  []BegunBreach `json:"begun,omitempty"`
	Ended  []LimitBreach `json:"ended,omitempty"`
	// Standby is the name of this cell, if it begins breaches in place of the directory's cell.
	Standby string `json:"standby,omitempty"`
}

// ListLimitBreaches returns the breaches that have begun and not ended, and the number of the update that can change
// them. The caller must not modify them.
func (t *Tracker) ListLimitBreaches() (active []LimitBreach, nextNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.LimitBreaches, t.state.LimitUpdateCount + 1
}

// ListTakenOverBreaches returns the active breaches, if this cell has begun them as a standby.
func (t *Tracker) ListTakenOverBreaches() (breaches []api.LimitBreach) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, active := range t.state.LimitBreaches {
		if t.state.AreLimitsTakenOver {
			breaches = append(breaches, api.LimitBreach(active))
		}
	}
	return breaches
}

// ProposeLimitUpdate returns once update is applied.
func ProposeLimitUpdate(ctx context.Context, proposer Proposer, update *LimitUpdate) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{Limits: update}))
}

func (s *State) applyLimitUpdate(update *LimitUpdate) error {
	if update.Number != s.LimitUpdateCount+1 {
		return fmt.Errorf("%w: limit update %d does not follow update %d", ErrConflict, update.Number, s.LimitUpdateCount)
	}
	s.LimitUpdateCount++
	s.prepareChange("")
	tracked := s.EnsureCluster("")
	active := slices.DeleteFunc(slices.Clone(s.LimitBreaches), func(breach LimitBreach) bool { return slices.Contains(update.Ended, breach) })
	for _, ended := range update.Ended {
		tracked.setCondition(ended.getKey(), false, instant{Cell: s.Time})
	}
	for _, begun := range update.Begun {
		s.LimitBreachCount++
		active = append(active, begun.LimitBreach)
		member := Member{Details: append(slices.Clip(begun.Details), "Run plimsoll limits for the present shares."), IncidentSubject: api.IncidentSubject{
			Rule: api.IncidentFleetLimitExceeded, Subject: api.Subject{Tenant: begun.Tenant, Counter: begun.Limit}, Condition: begun.getKey(), Summary: begun.Summary,
		}}
		member.setActive(true, s.Time)
		added := &Record{Members: []Member{member}, Incident: api.Incident{
			ID: fmt.Sprintf("cell:%d:%s:%d", s.LimitBreachCount, api.IncidentFleetLimitExceeded, s.Time.Unix()), Rule: member.Rule, Severity: begun.Severity, UpdatedAt: s.Time,
		}}
		// Another cell can have the same count in the same second.
		if s.AreLimitsTakenOver = update.Standby != ""; s.AreLimitsTakenOver {
			added.ID += ":" + update.Standby
		}
		added.AddTenants([]string{begun.Tenant})
		s.pageBreach(tracked, newRecordBreach(added))
		tracked.setCondition(member.Condition, true, instant{Cell: s.Time})
	}
	s.LimitBreaches = active
	return nil
}
