package report

import (
	"sort"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Output is what a call has decided. Each list is in version order. Within one version, Cleared takes effect first,
// so a Cleared that follows an alert of its version always comes from a later call.
type Output struct {
	// Alerts has one element for each violating action. Alert.Seq and Alert.RaisedAt are unset.
	Alerts      []api.Alert
	Activations []Activation
	Cleared     []Cleared
	// Unchecked has the version of each action without an alert for which a rule could not be evaluated, or is uncertain.
	Unchecked []int64
}

// Activation summarizes the conditions that one action, configuration or expiry made active without an alert.
type Activation struct {
	// Version is that of the action, or else of the last applied one.
	Version int64 `json:"version"`
	// Time is the commit time that the action stated, if there is one.
	Time  time.Time `json:"time,omitzero"`
	Cause Cause     `json:"cause"`
	// The other fields are as in api.Alert.
	Severity         api.Severity          `json:"severity"`
	Evidence         []api.Evidence        `json:"evidence"`
	OmittedEvidence  []api.OmittedEvidence `json:"omitted_evidence,omitempty"`
	Tenants          []string              `json:"tenants,omitempty"`
	HasCompleteLists bool                  `json:"complete_lists,omitempty"`
}

// Cause says why conditions became active without an alert.
type Cause string

// The causes.
const (
	CauseAction           Cause = "action"
	CauseSnapshot         Cause = "snapshot"
	CauseAdoption         Cause = "adoption"
	CauseUncertainty      Cause = "uncertainty"
	CauseCoverage         Cause = "coverage"
	CauseConfiguration    Cause = "configuration"
	CauseExceptionExpired Cause = "exception-expired"
)

// Cleared reports the end of a condition that an alert or an activation has named.
type Cleared struct {
	Version int64 `json:"version"`
	// Time is the commit time that the action stated, if there is one.
	Time time.Time        `json:"time,omitzero"`
	Key  api.ConditionKey `json:"key"`
}

// SplitAfter returns what was decided up to and including version, and the rest.
func (o Output) SplitAfter(version int64) (head, tail Output) {
	alertCount := sort.Search(len(o.Alerts), func(index int) bool { return o.Alerts[index].Version > version })
	activationCount := sort.Search(len(o.Activations), func(index int) bool { return o.Activations[index].Version > version })
	clearedCount := sort.Search(len(o.Cleared), func(index int) bool { return o.Cleared[index].Version > version })
	uncheckedCount := sort.Search(len(o.Unchecked), func(index int) bool { return o.Unchecked[index] > version })
	head = Output{o.Alerts[:alertCount:alertCount], o.Activations[:activationCount:activationCount], o.Cleared[:clearedCount:clearedCount],
		o.Unchecked[:uncheckedCount:uncheckedCount]}
	return head, Output{o.Alerts[alertCount:], o.Activations[activationCount:], o.Cleared[clearedCount:], o.Unchecked[uncheckedCount:]}
}
