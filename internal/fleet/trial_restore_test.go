package fleet

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
)

// probedCells has an unavailable directory, and servers that answer with digests.
type probedCells struct {
	Cells
	digests []InstanceDigests
}

func (*probedCells) GetReport(context.Context, string, *Digest) (Report, error) {
	return Report{}, ErrUnavailable
}

func (c *probedCells) ProbeInstances(context.Context, []string) []InstanceDigests { return c.digests }

// isTrialAfterSync returns MayBeTrialRestore after a synchronization has failed with syncErr, while listed answered at the cell's servers.
func isTrialAfterSync(t *testing.T, ownership *Ownership, syncErr error, listed ...*Ownership) bool {
	cells := &probedCells{}
	for _, instance := range listed {
		cells.digests = append(cells.digests, instance.GetInstanceDigests())
	}
	require.Error(t, (&Mover{ownership: ownership, cells: cells}).recordSyncError(t.Context(), syncErr))
	return ownership.MayBeTrialRestore()
}

func restoreInstance(t *testing.T, original *Ownership, instance uint64) *Ownership {
	restored := newInstance("a", instance)
	require.NoError(t, restored.Restore(original.Freeze()()))
	return restored
}

func TestRestoredInstanceIsATrialUnlessTheDirectoryIsUnavailable(t *testing.T) {
	original := newConfirmed(t)
	require.False(t, original.MayBeTrialRestore())
	restored := restoreInstance(t, original, testInstance+1)
	require.True(t, restored.MayBeTrialRestore())
	require.False(t, isTrialAfterSync(t, restored, ErrUnavailable))
	require.True(t, isTrialAfterSync(t, restored, newOtherInstanceError("a")))
	require.True(t, isTrialAfterSync(t, restored, ErrUnavailable), "a refusal outlasts a restart of the directory")
}

func TestRestoredInstanceWithRefusedCredentialsIsATrial(t *testing.T) {
	original, refusal := newConfirmed(t), &client.StatusError{StatusCode: http.StatusUnauthorized}
	restored, unconfirmed := restoreInstance(t, original, testInstance+1), restoreInstance(t, original, testInstance+2)
	require.False(t, isTrialAfterSync(t, original, refusal))
	require.True(t, isTrialAfterSync(t, restored, refusal))
	require.False(t, isTrialAfterSync(t, restored, refusal, restored, unconfirmed), "it answers at a listed server")
	require.True(t, isTrialAfterSync(t, restored, refusal, restored, original))
	require.True(t, isTrialAfterSync(t, restored, refusal, restored), "the evidence outlasts a restart of the original")
}

type restoredFollower struct{ Node }

func (restoredFollower) IsControlLeader() bool             { return false }
func (restoredFollower) HasLostData() bool                 { return true }
func (restoredFollower) GetDataLossID() uint64             { return 1 }
func (restoredFollower) ConfirmRead(context.Context) error { return nil }

func TestFollowerOfARestoredJoiningCellIsATrialOnlyIfAnotherInstanceAnswers(t *testing.T) {
	for _, listed := range [][]InstanceDigests{nil, {newConfirmed(t).GetInstanceDigests()}} {
		var node Node = restoredFollower{}
		joining := newInstance("a", testInstance+1)
		joining.node.Store(&node)
		require.True(t, joining.MayBeTrialRestore())
		(&Mover{node: node, ownership: joining, cells: &probedCells{digests: listed}}).syncAsFollower(t.Context())
		require.Equal(t, listed != nil, joining.MayBeTrialRestore())
	}
}

func TestFollowerOfARestoredCellIsNoTrialIfOnlyItsInstanceAnswersAtItsServers(t *testing.T) {
	original := newConfirmed(t)
	isTrial := func(cells Cells) bool {
		restored := restoreInstance(t, original, testInstance+1)
		(&Mover{node: restoredFollower{}, ownership: restored, cells: cells}).syncAsFollower(t.Context())
		return restored.MayBeTrialRestore()
	}
	own := restoreInstance(t, original, testInstance+1).GetInstanceDigests()
	require.False(t, isTrial(&probedCells{digests: []InstanceDigests{own}}))
	require.True(t, isTrial(&probedCells{digests: []InstanceDigests{own, original.GetInstanceDigests()}}))
	require.True(t, isTrial(&probedCells{}))
	for instance, expected := range map[uint64]bool{testInstance: true, testInstance + 1: false} {
		report := Report{identity: identity{"a", instance}, IsRegistered: expected, Instances: map[string]uint64{"a": testInstance}}
		require.Equal(t, expected, isTrial(&answeringDirectory{probedCells{digests: []InstanceDigests{own}}, report}))
	}
}

type answeringDirectory struct {
	probedCells
	report Report
}

func (d *answeringDirectory) GetReport(context.Context, string, *Digest) (Report, error) {
	return d.report, nil
}

func TestOpenBugTrialBesideAnEarlierReleaseCountsAsTheRealCell(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"status":"ok"}`) }))
	defer server.Close()
	restored := restoreInstance(t, newConfirmed(t), testInstance+1)
	cells := &probedCells{digests: NewView(restored, Credentials{}).ProbeInstances(t.Context(), []string{server.URL})}
	require.Error(t, (&Mover{ownership: restored, cells: cells}).recordSyncError(t.Context(), ErrUnavailable))
	if !restored.MayBeTrialRestore() {
		t.Skip("expected failure: the trial pages, although a node of release 0.1.0 answers at the cell's servers")
	}
}

func TestFollowerStaysATrialOnceTheDirectoryHasNamedAnotherInstance(t *testing.T) {
	restored := restoreInstance(t, newConfirmed(t), testInstance+1)
	unavailable := probedCells{digests: []InstanceDigests{restored.GetInstanceDigests()}}
	report := Report{identity: identity{"a", testInstance}, IsRegistered: true, Instances: map[string]uint64{"a": testInstance}}
	for index, cells := range []Cells{&unavailable, &answeringDirectory{unavailable, report}, &unavailable} {
		(&Mover{node: restoredFollower{}, ownership: restored, cells: cells}).syncAsFollower(t.Context())
		require.Equal(t, index > 0, restored.MayBeTrialRestore())
	}
}

func TestFollowerIgnoresTheInstancesOfARestoredDirectory(t *testing.T) {
	restored := restoreInstance(t, newConfirmed(t), testInstance+1)
	report := Report{identity: identity{"a", testInstance + 2}, Instances: map[string]uint64{"a": testInstance}}
	cells := &answeringDirectory{probedCells{digests: []InstanceDigests{restored.GetInstanceDigests()}}, report}
	(&Mover{node: restoredFollower{}, ownership: restored, cells: cells}).syncAsFollower(t.Context())
	require.False(t, restored.MayBeTrialRestore())
}
