// Package revision holds the comparison behind an operator's writes. Each names the revision that it replaces, so a
// copy that a proxy or a paused node has delayed cannot apply after a later write.
package revision

import "fmt"

// First is the revision of what has never been written, and the one that a request expects unless it names another.
const First = 1

// MismatchError refuses a write that has had no effect.
type MismatchError struct {
	// Subject names what has the revision, such as "the cell map".
	Subject           string
	Current, Expected uint64
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("%s has revision %d, expected %d; to write nevertheless, repeat the request with revision=%[2]d", e.Subject, e.Current, e.Expected)
}

// Check returns a MismatchError unless subject has the expected revision.
func Check(subject string, current, expected uint64) error {
	if current != expected {
		return &MismatchError{Subject: subject, Current: current, Expected: expected}
	}
	return nil
}
