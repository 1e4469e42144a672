package incident

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// The errors of a command that has no effect.
var (
	// ErrConflict reports that the state has changed since the command was made.
	ErrConflict = errors.New("conflict")
	ErrNotFound = errors.New("not found")
)

// Proposer appends commands to the control log.
type Proposer interface {
	// Propose returns the error of ApplyCommand once this node has applied the command.
	Propose(ctx context.Context, machineName string, payload []byte) error
}

// command has at most one field set. The log can hold it more than once, and after it has become obsolete.
type command struct {
	Review    *Review          `json:"review,omitempty"`
	Progress  *ProgressReport  `json:"progress,omitempty"`
	DataLoss  *DataLoss        `json:"data_loss,omitempty"`
	Removed   uint64           `json:"removed,omitempty"`
	Operation *operation       `json:"operation,omitempty"`
	HandOver  *HandoverRequest `json:"hand_over,omitempty"`
	Arrival   *arrivalPart     `json:"arrival,omitempty"`
	Audit     *AuditUpdate     `json:"audit,omitempty"`
	Archive   *archiveReport   `json:"archive,omitempty"`
	Limits    *LimitUpdate     `json:"limits,omitempty"`

	Reachability      *ReachabilityUpdate `json:"reachability,omitempty"`
	Lost              map[string]uint64   `json:"lost,omitempty"`
	IsReplacement     bool                `json:"is_replacement,omitempty"`
	Assignment        *AssignmentReport   `json:"assignment,omitempty"`
	RecoveredAlertSeq uint64              `json:"recovered_alert_seq,omitempty"`
	// LostAttachments accompanies Lost.
	LostAttachments map[string]Attachment `json:"lost_attachments,omitempty"`
	// ExpiredOriginals are expired silences of another cell, whose copies end.
	ExpiredOriginals []api.Silence `json:"expired_originals,omitempty"`
}

// NewEmptyCommand returns a command without effect, whose commit shows that the control log can be written.
func NewEmptyCommand() []byte { return encodeJSON(command{}) }

// ApplyCommand applies a committed command, or returns why it has no effect.
func (t *Tracker) ApplyCommand(payload []byte, at time.Time) (err error) {
	var committed command
	if err := json.Unmarshal(payload, &committed); err != nil {
		return fmt.Errorf("decode the incident command: %w", err)
	}
	update := t.updateClusters
	if committed.DataLoss != nil || committed.Operation != nil || committed.Lost != nil || committed.ExpiredOriginals != nil {
		update = t.updateState
	}
	update(func(s *State) {
		// A command can commit long after it was made. A result cannot, so only that and Review.Rewound set the time back.
		if at.After(s.Time) {
			s.Time = at.UTC()
		}
		switch {
		case committed.Review != nil:
			err = s.applyReview(committed.Review)
		case committed.Progress != nil:
			s.applyProgress(committed.Progress)
			t.listener()
		case committed.Assignment != nil:
			s.applyAssignmentReport(committed.Assignment)
			t.listener()
		case committed.DataLoss != nil:
			s.applyDataLoss(committed.DataLoss)
		case committed.Removed != 0:
			s.finishRemoval(committed.Removed)
		case committed.Operation != nil:
			err = s.applyOperation(committed.Operation)
		case committed.ExpiredOriginals != nil:
			s.applyExpiredOriginals(committed.ExpiredOriginals)
		case committed.HandOver != nil:
			err = s.applyHandover(committed.HandOver)
		case committed.Arrival != nil:
			err = s.applyArrival(committed.Arrival)
		case committed.Audit != nil:
			err = s.applyAuditUpdate(committed.Audit)
		case committed.Limits != nil:
			err = s.applyLimitUpdate(committed.Limits)
		case committed.Reachability != nil:
			err = s.applyReachabilityUpdate(committed.Reachability)
		case committed.Archive != nil:
			s.applyArchiveReport(committed.Archive)
		case committed.RecoveredAlertSeq > 0:
			s.LastAlertSeq = max(s.LastAlertSeq, committed.RecoveredAlertSeq)
		case committed.IsReplacement:
			s.applyReplacement()
		case committed.Lost != nil:
			s.applyLostClusters(committed.Lost, committed.LostAttachments)
		}
	})
	return err
}
