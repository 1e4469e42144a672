package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/lease"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// recoverWithoutDeletion returns a cell whose control log has the deletion of testCluster, and whose action log ends at version 20.
func recoverWithoutDeletion(t *testing.T) *testCell {
	c := startCell(t, 3, func(options *Options) {
		options.StateMachines = map[string]StateMachine{lease.MachineName: lease.NewTable()}
	})
	require.NoError(t, c.submitActions("n1", buildActions(1, 20)...))
	c.requireChecked(20)
	c.dropActionLogEntries("n3")
	require.NoError(t, c.submitActions("n1", buildActions(21, 30)...))
	c.RunFor(100 * time.Millisecond)
	c.proposeLifecycle("n1", cluster.Delete, 1)
	c.RunFor(100 * time.Millisecond)
	c.recoverFromN3()
	require.EqualValues(t, 20, c.getClusterStatus("n3", testCluster).CheckedVersion)
	return c
}

func TestClusterThatARecoveryRevivesIsUnchecked(t *testing.T) {
	c := recoverWithoutDeletion(t)
	require.Equal(t, api.WindowUnchecked, c.getWindow("n3", 1, violationPeriod))
}

func TestRevivedClusterRefusesItsDeletedEpoch(t *testing.T) {
	c := recoverWithoutDeletion(t)
	require.ErrorIs(t, c.submitActions("n3", buildActions(21, 30)...), ingest.ErrDeletedEpoch)
	c.proposeLifecycle("n3", cluster.Unfence, 1) // This ends a cancelled move.
	require.ErrorIs(t, c.submitActions("n3", buildActions(21, 30)...), ingest.ErrDeletedEpoch)
	c.RunFor(time.Second)
	require.Equal(t, []string{"eu-1:10", "eu-1:20", "eu-1:30"}, c.listAlertIDs("n3"))
}
