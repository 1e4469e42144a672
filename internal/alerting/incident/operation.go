package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/revision"
)

// operationLifetime is how far the log's time may be past an operation that still applies. Its author has been
// told of a timeout by then, and must not be surprised later.
const operationLifetime = 10 * time.Second

// operationNumberBits is the width of the operation's number in a revision that a client sees. The higher bits are the
// cell's time in Unix seconds, so a revision expires without the client's clock. It stays below 2^53, for JavaScript.
const (
	operationNumberBits = 20
	operationNumberMask = 1<<operationNumberBits - 1
	operationSubject    = "the record of operations on incidents and silences"
)

// ErrUncommitted reports that an operation was proposed, and that its commit was not seen. Its entry can still commit
// after a loss of quorum: a new leader cannot tell it from one that was committed and acknowledged just before.
var ErrUncommitted = errors.New("was not confirmed")

// operation is an operator's write. One of the last four fields is set.
type operation struct {
	// Number is the revision that it replaces, so that no operation applies twice or after a later one.
	Number uint64           `json:"number"`
	Note   api.OperatorNote `json:"note"`
	// IssuedAt is when the cell reported the revision to the client.
	IssuedAt time.Time `json:"issued_at,omitzero"`
	// Unchecked lists the unchecked epochs of the cluster whose incident cluster-unchecked is closed.
	Unchecked []UncheckedCluster `json:"unchecked,omitempty"`

	Acknowledge   string       `json:"acknowledge,omitempty"`
	Close         string       `json:"close,omitempty"`
	Silence       *api.Silence `json:"silence,omitempty"`
	ExpireSilence string       `json:"expire_silence,omitempty"`
}

// Write holds what every operation of an operator has.
type Write struct {
	// ExpectedRevision is the one in a refusal from the last operationLifetime, with no operation since.
	ExpectedRevision uint64
	// Note.At is the cell's time.
	Note api.OperatorNote
	// Clusters is the status of the cell's clusters at Note.At. Only Close reads it.
	Clusters []api.ClusterStatus
}

// Acknowledge records that someone works on the open incident id.
func (t *Tracker) Acknowledge(ctx context.Context, proposer Proposer, id string, write Write) error {
	return t.proposeOperation(ctx, proposer, operation{Number: write.ExpectedRevision, Note: write.Note, Acknowledge: id})
}

// Close resolves the incident id whether or not its conditions stand. Their next alert opens a new one.
func (t *Tracker) Close(ctx context.Context, proposer Proposer, id string, write Write) error {
	closure := operation{Number: write.ExpectedRevision, Note: write.Note, Close: id}
	if closed, _ := t.Find(id); closed.Rule == api.IncidentClusterUnchecked {
		name, _ := action.SplitEpoch(closed.Cluster)
		for _, listed := range write.Clusters {
			if listed.IsUnchecked() && action.SelectsCluster(name, listed.Cluster) {
				closure.Unchecked = append(closure.Unchecked, UncheckedCluster{listed.Cluster, listed.CheckedVersion, listed.Reason})
			}
		}
	}
	return t.proposeOperation(ctx, proposer, closure)
}

// AddSilence adds silence, unless one with its ID and filter exists.
func (t *Tracker) AddSilence(ctx context.Context, proposer Proposer, silence api.Silence, expectedRevision uint64) error {
	return t.proposeOperation(ctx, proposer, operation{Number: expectedRevision, Note: silence.Created, Silence: &silence})
}

// ExpireSilence ends the silence id at write.Note.At.
func (t *Tracker) ExpireSilence(ctx context.Context, proposer Proposer, id string, write Write) error {
	return t.proposeOperation(ctx, proposer, operation{Number: write.ExpectedRevision, Note: write.Note, ExpireSilence: id})
}

// ListSilences returns the silences, ended ones too, oldest first.
func (t *Tracker) ListSilences() []api.Silence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.state.Silences)
}

// proposeOperation keeps an operation that is certain to be refused out of the log. requested.Number is the client's revision.
func (t *Tracker) proposeOperation(ctx context.Context, proposer Proposer, requested operation) error {
	t.mutex.Lock()
	number := revision.First + t.state.OperationCount
	t.mutex.Unlock()
	now, issuedAt := requested.Note.At, time.Unix(int64(requested.Number>>operationNumberBits), 0).UTC()
	if requested.Number&operationNumberMask != number&operationNumberMask || now.Sub(issuedAt).Abs() > operationLifetime {
		current := uint64(now.Unix())<<operationNumberBits | number&operationNumberMask
		return fmt.Errorf("%w: %w", ErrConflict, &revision.MismatchError{Subject: operationSubject, Current: current, Expected: requested.Number})
	}
	requested.Number, requested.IssuedAt = number, issuedAt
	err := proposer.Propose(ctx, MachineName, encodeJSON(command{Operation: &requested}))
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%s %w: %w", requested.formatName(), ErrUncommitted, err)
	}
	return err
}

func (o *operation) formatName() string {
	switch {
	case o.Silence != nil:
		return "silence " + o.Silence.ID
	case o.ExpireSilence != "":
		return "the expiry of silence " + o.ExpireSilence
	case o.Close != "":
		return "the closure of incident " + o.Close
	default:
		return "the acknowledgement of incident " + o.Acknowledge
	}
}

func (s *State) checkOperationNumber(number uint64) error {
	if err := revision.Check(operationSubject, revision.First+s.OperationCount, number); err != nil {
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return nil
}

func (s *State) applyOperation(requested *operation) error {
	if err := s.checkOperationNumber(requested.Number); err != nil {
		return err
	}
	s.OperationCount++
	switch age := s.Time.Sub(cmp.Or(requested.IssuedAt, requested.Note.At)); {
	case age > operationLifetime:
		return fmt.Errorf("%w: the request is %s old", ErrConflict, age.Round(time.Second))
	case requested.Silence != nil && s.isFenced(requested.Silence.Cluster):
		return fmt.Errorf("%w: cluster %s is moving", ErrConflict, requested.Silence.Cluster)
	case requested.Silence != nil:
		return s.addSilence(requested.Silence)
	case requested.ExpireSilence != "":
		return s.expireSilence(requested.ExpireSilence, requested.Note)
	}
	return s.changeIncident(requested)
}

// changeIncident succeeds without a change if the operation has been done before.
func (s *State) changeIncident(requested *operation) error {
	id := cmp.Or(requested.Acknowledge, requested.Close)
	record := s.recordsByID[id]
	switch {
	case record == nil:
		return fmt.Errorf("incident %q: %w", id, ErrNotFound)
	case requested.Close != "" && record.Closed != nil, requested.Acknowledge != "" && record.Acknowledged != nil:
		return nil
	case record.Resolution != "":
		return fmt.Errorf("%w: incident %s was resolved as %s", ErrConflict, id, record.Resolution)
	case s.isFenced(record.Cluster):
		return fmt.Errorf("%w: the cluster of incident %s is moving", ErrConflict, id)
	case requested.Acknowledge != "":
		record.Acknowledged = &requested.Note
	case record.Membership != nil:
		return s.closeGroup(record, &requested.Note)
	default:
		record.Closed = &requested.Note
		tracked := s.findCluster(record.Cluster)
		if record.Rule == api.IncidentClusterUnchecked {
			tracked.ClosedUnchecked, tracked.UncheckedAtClosure = record.members.getMember(0).Summary, requested.Unchecked
		}
		s.resolveIncident(tracked, record, api.ResolutionClosed)
	}
	return nil
}
