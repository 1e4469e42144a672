package lease

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// repeatingProposer applies each command twice, as a proposal that is repeated after a leader change does.
type repeatingProposer struct{ table *Table }

func (p repeatingProposer) Propose(_ context.Context, _ string, payload []byte) error {
	return errors.Join(p.table.ApplyCommand(payload, time.Time{}), p.table.ApplyCommand(payload, time.Time{}))
}

func swapLease(t *testing.T, table *Table, cluster string, request api.Lease) api.Lease {
	stored, err := table.SwapLease(t.Context(), repeatingProposer{table}, cluster, request)
	require.NoError(t, err)
	return stored
}

func TestSwapRequiresStoredGeneration(t *testing.T) {
	table := NewTable()
	first := swapLease(t, table, "eu-1", api.Lease{Holder: "a", Cursor: "1"})
	require.Equal(t, api.Lease{Generation: 1, Holder: "a", Cursor: "1"}, first)
	require.Equal(t, first, swapLease(t, table, "eu-1", api.Lease{Holder: "b"}))
	require.Equal(t, first, swapLease(t, table, "eu-1", api.Lease{Generation: 2, Holder: "b"}))
	require.Equal(t, api.Lease{Generation: 2, Holder: "b"}, swapLease(t, table, "eu-1", api.Lease{Generation: 1, Holder: "b"}))
	require.Equal(t, api.Lease{}, swapLease(t, table, "eu-2", api.Lease{Generation: 2, Holder: "b"}))
}

func TestRestoreReplacesLeases(t *testing.T) {
	table, restored := NewTable(), NewTable()
	expected := swapLease(t, table, "eu-1", api.Lease{Holder: "a", Cursor: "1"})
	swapLease(t, restored, "eu-2", api.Lease{Holder: "b"})
	require.NoError(t, restored.Restore(table.Freeze()()))
	require.Equal(t, map[string]api.Lease{"eu-1": expected}, restored.leases)
	require.ErrorContains(t, restored.Restore([]byte(`{"version":2}`)), "unsupported format version 2")
}

func TestFullTableRefusesOnlyNewClusters(t *testing.T) {
	table := NewTable()
	for index := range MaxClusters {
		swapLease(t, table, strconv.Itoa(index), api.Lease{Holder: "a"})
	}
	_, err := table.SwapLease(t.Context(), repeatingProposer{table}, "new", api.Lease{Holder: "a"})
	require.ErrorIs(t, err, ErrFull)
	require.EqualValues(t, 2, swapLease(t, table, "0", api.Lease{Generation: 1}).Generation)
}

func TestImportAppliesOnceForEachMove(t *testing.T) {
	source, target := NewTable(), NewTable()
	importLease := func(moveGeneration uint64) {
		var exported bytes.Buffer
		require.NoError(t, source.Export("a", &exported))
		require.NoError(t, Import(t.Context(), repeatingProposer{target}, "a", moveGeneration, &exported))
	}
	moved := swapLease(t, source, "a", api.Lease{Holder: "agent", Cursor: "1"})
	importLease(2)
	moved.Cursor = "2"
	renewed := swapLease(t, target, "a", moved)
	require.Equal(t, api.Lease{Generation: 2, Holder: "agent", Cursor: "2"}, renewed)

	snapshot := target.Freeze()()
	target = NewTable()
	require.NoError(t, target.Restore(snapshot))
	importLease(1)
	importLease(2)
	require.Equal(t, renewed, swapLease(t, target, "a", api.Lease{}))

	source = NewTable()
	importLease(3)
	require.Empty(t, target.GetHolder("a"))
}
