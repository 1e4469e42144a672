package incident

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Assignment says which node delivers to an endpoint that some node has failed to reach. It only selects who tries:
// claims keep two nodes from sending the same notification.
type Assignment struct {
	// Node is empty if the control leader delivers. At is when Node was assigned, or has last renewed that.
	Node string    `json:"node,omitempty"`
	At   time.Time `json:"at"`
	// Errors holds the error of each node that has failed since FailingSince. The next accepted request clears both.
	// It is replaced, never modified.
	Errors       map[string]string `json:"errors,omitempty"`
	FailingSince time.Time         `json:"failing_since,omitzero"`
}

// AssignmentReport is a statement of the node that delivers to an endpoint. Applying it late only changes who tries.
type AssignmentReport struct {
	// Endpoint is the result of FormatAssignmentKey.
	Endpoint string `json:"endpoint"`
	Node     string `json:"node"`
	// Successor becomes Assignment.Node.
	Successor string `json:"successor,omitempty"`
	// Error is set if the node's requests fail, and IsAccepted if its last one has succeeded.
	Error      string `json:"error,omitempty"`
	IsAccepted bool   `json:"is_accepted,omitempty"`
}

// NewCommand returns the command that commits the report.
func (r *AssignmentReport) NewCommand() []byte { return encodeJSON(command{Assignment: r}) }

// FormatAssignmentKey returns the key of endpoint in State.Assignments. It changes with the URL.
func FormatAssignmentKey(endpoint *config.Endpoint) string {
	return endpoint.Key + " " + FormatDestination(endpoint.URL)
}

// GetAssignment returns the zero value if no node has failed to reach the endpoint key.
func (t *Tracker) GetAssignment(key string) Assignment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.Assignments[key]
}

func (s *State) applyAssignmentReport(report *AssignmentReport) {
	assignment := s.Assignments[report.Endpoint]
	assignment.Node, assignment.At = report.Successor, s.Time
	switch {
	case report.IsAccepted:
		assignment.Errors, assignment.FailingSince = nil, time.Time{}
	case report.Error != "":
		if len(assignment.Errors) == 0 {
			assignment.FailingSince = s.Time
		}
		errorsByNode := map[string]string{}
		maps.Copy(errorsByNode, assignment.Errors)
		errorsByNode[report.Node] = report.Error
		assignment.Errors = errorsByNode
	}
	endpoints := s.Settings.ListEndpoints()
	for _, removal := range s.Removals {
		endpoints = append(endpoints, removal.Endpoint)
	}
	// Copying only the endpoints that still exist bounds the map.
	assignments := map[string]Assignment{}
	for index := range endpoints {
		key := FormatAssignmentKey(&endpoints[index])
		if key == report.Endpoint {
			assignments[key] = assignment
		} else if known, isKnown := s.Assignments[key]; isKnown {
			assignments[key] = known
		}
	}
	s.Assignments = assignments
}

// listDeliveryWarnings names the endpoints to which none of the serving members can deliver at the cell time now.
func (s *State) listDeliveryWarnings(members []api.Member, now time.Time) (warnings []string) {
	for _, endpoint := range s.Settings.ListEndpoints() {
		if cursor := s.findCursor(&endpoint); cursor != nil && cursor.PausedUntil.After(now) {
			warnings = append(warnings, fmt.Sprintf("receiver %s has asked for no request until %s", endpoint.Key, cursor.PausedUntil.Format(time.RFC3339)))
			continue
		}
		assignment := s.Assignments[FormatAssignmentKey(&endpoint)]
		isUntried := func(member api.Member) bool { return member.IsCaughtUp() && assignment.Errors[member.Name] == "" }
		if len(assignment.Errors) == 0 || slices.ContainsFunc(members, isUntried) {
			continue
		}
		var causes []string
		for _, node := range slices.Sorted(maps.Keys(assignment.Errors)) {
			causes = append(causes, node+": "+assignment.Errors[node])
		}
		warnings = append(warnings, fmt.Sprintf("no node has been able to deliver to receiver %s since %s (%s)",
			endpoint.Key, assignment.FailingSince.Format(time.RFC3339), strings.Join(causes, "; ")))
	}
	return warnings
}
