package incident_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/revision"
)

const firstID = "eu-1:1:node-overcommit"

// lostProposal keeps the command that it is given, and never commits it.
type lostProposal struct{ payload []byte }

func (l *lostProposal) Propose(_ context.Context, _ string, payload []byte) error {
	l.payload = payload
	return context.DeadlineExceeded
}

// getRevision learns the revision of the operations as a client does, from a refusal.
func (c *cell) getRevision() uint64 {
	mismatch, _ := errors.AsType[*revision.MismatchError](c.tracker.Close(context.Background(), c, "", incident.Write{Note: api.OperatorNote{At: c.now}}))
	return mismatch.Current
}

func (c *cell) buildWrite(note api.OperatorNote) incident.Write {
	return incident.Write{ExpectedRevision: c.getRevision(), Note: note}
}

func TestAcknowledgementAndClosureRecordWhoDidIt(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	note := api.OperatorNote{By: "on-call", At: c.now, Comment: "draining"}
	require.NoError(t, c.tracker.Acknowledge(t.Context(), c, firstID, c.buildWrite(note)))
	require.NoError(t, c.tracker.Acknowledge(t.Context(), c, firstID, c.buildWrite(api.OperatorNote{By: "second", At: c.now})))
	require.Equal(t, &note, c.reviewAfter(time.Second)[0].Acknowledged)
	for range 2 {
		require.NoError(t, c.tracker.Close(t.Context(), c, firstID, c.buildWrite(note)))
	}
	require.ErrorIs(t, c.tracker.Close(t.Context(), c, "eu-1:9:node-overcommit", c.buildWrite(note)), incident.ErrNotFound)
	c.requirePages("1", "1 closed")
	c.breach("node1")
	c.requirePages("2")
}

func TestAbandonedOperationCannotApplyLate(t *testing.T) {
	for name, overtake := range map[string]func(*cell){
		"later operation": func(c *cell) {
			require.NoError(t, c.tracker.Acknowledge(t.Context(), c, firstID, c.buildWrite(api.OperatorNote{At: c.now})))
		},
		"later time": func(c *cell) {
			c.now = c.now.Add(time.Minute)
			c.clear(criticalRule)
		},
	} {
		c := newCell(t)
		c.breach("node1")
		proposedAt := c.now
		var lost lostProposal
		require.Error(t, c.tracker.Close(t.Context(), &lost, firstID, c.buildWrite(api.OperatorNote{At: proposedAt})))
		overtake(c)
		for range 2 {
			require.ErrorIs(t, c.tracker.ApplyCommand(lost.payload, proposedAt), incident.ErrConflict, name)
		}
		require.Len(t, c.listOpen(), 1, name)
	}
}

func TestRevisionOfAnOperationExpires(t *testing.T) {
	c := newCell(t)
	c.breach("node1")
	issued := c.getRevision()
	c.now = c.now.Add(6 * time.Second)
	var lost lostProposal
	err := c.tracker.Close(t.Context(), &lost, firstID, incident.Write{ExpectedRevision: issued, Note: api.OperatorNote{At: c.now}})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.now = c.now.Add(6 * time.Second)
	for _, delayed := range []uint64{revision.First, issued} {
		write := incident.Write{ExpectedRevision: delayed, Note: api.OperatorNote{At: c.now}}
		silence := api.Silence{ID: "s", End: c.now.Add(time.Hour), Created: write.Note}
		require.ErrorIs(t, c.tracker.AddSilence(t.Context(), c, silence, delayed), incident.ErrConflict)
		require.ErrorIs(t, c.tracker.ExpireSilence(t.Context(), c, "s", write), incident.ErrConflict)
		require.ErrorIs(t, c.tracker.Acknowledge(t.Context(), c, firstID, write), incident.ErrConflict)
		require.ErrorIs(t, c.tracker.Close(t.Context(), c, firstID, write), incident.ErrConflict)
	}
	require.ErrorIs(t, c.tracker.ApplyCommand(lost.payload, c.now), incident.ErrConflict, "the delays before and after the proposal add up")
	require.Len(t, c.listOpen(), 1)
}

func TestSilenceHoldsBackMatchingPagesUntilItEnds(t *testing.T) {
	for _, filter := range []api.IncidentFilter{{Tenant: "acme"}, {Cluster: "eu-1", Node: "node1"}, {Rule: criticalRule, Tenant: "acme"}} {
		c := newCell(t)
		silence := api.Silence{ID: "s", IncidentFilter: filter, End: c.now.Add(time.Hour), Created: api.OperatorNote{At: c.now}}
		require.NoError(t, c.tracker.AddSilence(t.Context(), c, silence, c.getRevision()))
		c.breach("node1", "acme")
		c.breach("node2", "globex")
		c.reviewAfter(time.Minute)
		c.requirePages("2")
		require.NoError(t, c.tracker.ExpireSilence(t.Context(), c, "s", c.buildWrite(api.OperatorNote{At: c.now})))
		c.reviewAfter(0)
		c.requirePages("1")
	}
}

func TestClosedUncheckedIncidentPagesAgainOnlyForANewFault(t *testing.T) {
	for _, next := range []incident.UncheckedCluster{{Cluster: "eu-1"}, {Cluster: "eu-1@2"}, {Cluster: "eu-1", Reason: api.ReasonGap}} {
		c := newCell(t)
		unchecked := incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1"}}}
		c.applyReview(unchecked)
		closure := fmt.Appendf(nil, `{"operation":{"number":1,"note":{"at":%q},"close":%q}}`, c.now.Format(time.RFC3339), c.listOpen()[0].ID)
		require.NoError(t, c.Propose(t.Context(), "", closure))
		c.applyReview(unchecked)
		require.Empty(t, c.listOpen())
		if next == unchecked.Unchecked[0] {
			c.reviewAfter(time.Second)
		}
		c.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{next}})
		require.Len(t, c.listOpen(), 1)
	}
}

func TestClosureCoversTheFaultAsItIsAtTheClosure(t *testing.T) {
	for _, hasRecovered := range []bool{false, true} {
		c := newCell(t)
		c.applyReview(incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1"}}})
		changed := incident.Review{Unchecked: []incident.UncheckedCluster{{Cluster: "eu-1", Reason: api.ReasonGap}, {Cluster: "eu-1@2", CheckedVersion: 3}}}
		c.applyReview(changed)
		write := c.buildWrite(api.OperatorNote{At: c.now})
		for _, fault := range changed.Unchecked {
			write.Clusters = append(write.Clusters, api.ClusterStatus{Cluster: fault.Cluster, State: api.StateUnchecked, CheckedVersion: fault.CheckedVersion, Reason: fault.Reason})
		}
		require.NoError(t, c.tracker.Close(t.Context(), c, c.listOpen()[0].ID, write))
		require.NoError(t, c.tracker.Restore(c.tracker.Freeze()()))
		c.applyReview(changed)
		require.Empty(t, c.listOpen())
		if hasRecovered {
			c.reviewAfter(time.Second)
		} else {
			changed.Unchecked[1].CheckedVersion++
		}
		c.applyReview(changed)
		require.Len(t, c.listOpen(), 1)
	}
}
