package api

import "time"

// ChangeList is the reply of GET /v1/changes.
type ChangeList struct {
	// Changes is in the order in which they began.
	Changes []Change `json:"changes"`
}

// Change is one write of an administrator.
type Change struct {
	// ID is random, and differs between the attempts of a client.
	ID string `json:"id"`
	// At is the cell's time just before the write began.
	At time.Time `json:"at"`
	// By is the name of the token or of the user. It is empty on a cell without authentication.
	By string `json:"by,omitempty"`
	// Request is the method and the target, as in "PUT /v1/config?revision=3".
	Request string `json:"request"`
	// Details is the difference that a configuration makes, or the body of any other request.
	Details string        `json:"details,omitempty"`
	Outcome ChangeOutcome `json:"outcome"`
}

// ChangeOutcome says how the request of a Change ended.
type ChangeOutcome string

// The outcomes.
const (
	ChangeApplied ChangeOutcome = "applied"
	ChangeRefused ChangeOutcome = "refused"
	// ChangeUnknown is for a request that still runs, or that failed in a way that can leave it applied.
	ChangeUnknown ChangeOutcome = "unknown"
)
