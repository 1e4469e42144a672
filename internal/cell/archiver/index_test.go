package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestIndexWriterIsAFollowerIfOneIsCaughtUp(t *testing.T) {
	health := &api.Health{ControlLeader: "n3"}
	for _, name := range []string{"n1", "n2", "n3"} {
		health.Members = append(health.Members, api.Member{Name: name, Voter: true, Reachable: true, Phase: api.PhaseServing})
	}
	require.Equal(t, "n2", selectIndexWriter(health))
	health.Members[1].Phase = api.PhaseCatchingUp
	require.Equal(t, "n1", selectIndexWriter(health))
	health.Members[0].Reachable = false
	require.Equal(t, "n3", selectIndexWriter(health))
}

func TestIndexKeepsToTheFreeMemory(t *testing.T) {
	for ledgerBytes, expected := range map[int64]int{0: 1, 100: 1, 200: 3, 800: 33} {
		passCount, err := countIndexPasses(api.MemoryStatus{LimitBytes: 1000, LedgerBytes: ledgerBytes}, ledgerBytes/20)
		require.NoError(t, err)
		require.Equal(t, expected, passCount)
	}
	_, err := countIndexPasses(api.MemoryStatus{LimitBytes: 1000, LedgerBytes: 400}, 200)
	require.ErrorContains(t, err, "needs 800 bytes, but the ledgers leave 600")
}

func TestIndexWorkersFollowTheCoresAndTheFreeMemory(t *testing.T) {
	require.Equal(t, 4, countIndexWorkers(api.MemoryStatus{LimitBytes: 8 << 30}, 8))
	require.Equal(t, 1, countIndexWorkers(api.MemoryStatus{LimitBytes: 8 << 30}, 1))
	require.Equal(t, 2, countIndexWorkers(api.MemoryStatus{LimitBytes: 8 << 30, LedgerBytes: 7 << 30}, 64))
	require.Equal(t, 1, countIndexWorkers(api.MemoryStatus{LimitBytes: 1 << 20, LedgerBytes: 2 << 20}, 64))
}
