// Package changes keeps the history of the administrators' writes in the control log.
//
// A write is recorded before it begins, with an unknown outcome, and again when it has ended. So a node that fails in
// between can leave an entry without an outcome, but no write without an entry.
package changes

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// MachineName is the key of a History in node.Options.StateMachines.
const MachineName = "changes"

const (
	maxChangeCount = 1000
	// maxHistoryBytes bounds the text of all entries, and maxTextBytes each field of one.
	maxHistoryBytes = 2 << 20
	maxTextBytes    = 32 << 10
)

// History is a state machine with the newest changes. It is safe for concurrent use.
type History struct{ changes atomic.Pointer[[]api.Change] }

// NewHistory returns an empty history.
func NewHistory() *History {
	history := &History{}
	history.changes.Store(&[]api.Change{})
	return history
}

// EncodeCommand returns the command that adds change if its outcome is unknown, and otherwise sets the outcome of its ID.
func EncodeCommand(change api.Change) []byte {
	if change.Outcome != api.ChangeUnknown {
		change = api.Change{ID: change.ID, Outcome: change.Outcome}
	}
	change.By, change.Request, change.Details = truncateText(change.By), truncateText(change.Request), truncateText(change.Details)
	command, _ := json.Marshal(change) // An api.Change always encodes.
	return command
}

func truncateText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return fmt.Sprintf("%s\n(%d more bytes are not recorded)\n", strings.ToValidUTF8(text[:maxTextBytes], ""), len(text)-maxTextBytes)
}

// List returns the changes, oldest first. The caller must not modify them.
func (h *History) List() []api.Change { return *h.changes.Load() }

// ApplyCommand implements node.StateMachine. A repeated command has no effect.
func (h *History) ApplyCommand(payload []byte, at time.Time) error {
	var command api.Change
	if err := json.Unmarshal(payload, &command); err != nil {
		return fmt.Errorf("decode the change: %w", err)
	}
	changes := slices.Clone(h.List())
	switch index := slices.IndexFunc(changes, func(known api.Change) bool { return known.ID == command.ID }); {
	case index < 0 && command.Outcome == api.ChangeUnknown:
		command.At = at.UTC()
		changes = removeOldest(append(changes, command))
	case index >= 0 && changes[index].Outcome == api.ChangeUnknown:
		changes[index].Outcome = command.Outcome
	}
	h.changes.Store(&changes)
	return nil
}

// removeOldest enforces the limits. It removes refused changes first, so that a client which retries displaces no other.
func removeOldest(changes []api.Change) []api.Change {
	countBytes := func(change *api.Change) int { return len(change.By) + len(change.Request) + len(change.Details) }
	var byteCount int
	for index := range changes {
		byteCount += countBytes(&changes[index])
	}
	for len(changes) > maxChangeCount || byteCount > maxHistoryBytes {
		index := max(0, slices.IndexFunc(changes, func(change api.Change) bool { return change.Outcome == api.ChangeRefused }))
		byteCount -= countBytes(&changes[index])
		changes = slices.Delete(changes, index, index+1)
	}
	return changes
}

// Freeze implements node.StateMachine.
func (h *History) Freeze() func() []byte {
	frozen := h.List()
	return func() []byte {
		snapshot, _ := json.Marshal(frozen) // An api.Change always encodes.
		return snapshot
	}
}

// Restore implements node.StateMachine.
func (h *History) Restore(snapshot []byte) error {
	var restored []api.Change
	if err := json.Unmarshal(snapshot, &restored); err != nil {
		return fmt.Errorf("decode the history of changes: %w", err)
	}
	h.changes.Store(&restored)
	return nil
}
