package verdict

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// newRandomAlert returns an over-commit with five holders, among nameCount tenants and nodes.
func newRandomAlert(random *rand.Rand, name string, version int64, nameCount int) api.Alert {
	pickName := func(prefix string) string { return fmt.Sprint(prefix, "-", random.IntN(nameCount)) }
	evidence := api.Evidence{
		Rule: rules.ListNames()[random.IntN(3)], Subject: api.Subject{Node: pickName("node"), Tenant: pickName("tenant")},
		Summary: "memory over-committed: 120Gi of 80Gi", Node: pickName("node"), Tenants: []string{pickName("tenant")},
	}
	for range 5 {
		holder := api.Holder{Pod: fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()), Namespace: pickName("namespace"), Charge: 24 << 30, Version: random.Int64N(version)}
		evidence.Holders = append(evidence.Holders, holder)
	}
	return api.Alert{
		ID: action.FormatID(name, version), Cluster: name, Version: version, Rules: []api.Rule{evidence.Rule}, Summary: evidence.Summary,
		Actor: fmt.Sprint("actor-", random.IntN(3)), Tenant: pickName("tenant"), Kind: "bind", Tenants: []string{pickName("tenant")},
		Evidence: []api.Evidence{evidence},
	}
}

func drawQuery(t *rapid.T, alerts []api.Alert) api.AlertQuery {
	drawValue := func(values ...string) string {
		return rapid.SampledFrom(append([]string{"", ""}, values...)).Draw(t, "value")
	}
	drawTime := func() time.Time {
		index := rapid.IntRange(0, len(alerts)/100-1).Draw(t, "timeIndex") * 100
		return rapid.SampledFrom([]time.Time{{}, alerts[index].RaisedAt, {}}).Draw(t, "time")
	}
	counts := rapid.SampledFrom([]int{0, 0, 1, 70, partitionAlertCount})
	return api.AlertQuery{
		AlertFilter: api.AlertFilter{
			Cluster: drawValue("a", "a@2", "ab"), Tenant: drawValue("tenant-1", "tenant-10"), Node: drawValue("node-1", "unknown"),
			Actor: drawValue("actor-0"), Rule: api.Rule(drawValue(string(rules.ListNames()[1]))), Since: drawTime(), Until: drawTime(),
		},
		After: uint64(rapid.SampledFrom([]int{0, 0, 63, 64, partitionAlertCount, len(alerts) - 10, len(alerts) + 1}).Draw(t, "after")),
		Limit: counts.Draw(t, "limit"), Newest: counts.Draw(t, "newest"),
	}
}

func TestAlertQueriesMatchLinearScan(t *testing.T) { checkAlertQueries(t, false) }

func TestAlertQueriesMatchLinearScanAcrossAnActivation(t *testing.T) { checkAlertQueries(t, true) }

func checkAlertQueries(t *testing.T, activatesStormBlocks bool) {
	store, random := newTestStore(t, Options{TailBytes: 100_000}), rand.New(rand.NewPCG(1, 2))
	var alerts []api.Alert
	for resultCount := 0; len(alerts) < partitionAlertCount+3000; resultCount++ {
		result := cluster.EpochOutcome{Cluster: []string{"a", "a@2", "ab"}[random.IntN(3)]}
		nameCount := []int{12, 100}[resultCount/20%2] // The second makes a block index its terms in buckets.
		for index := range random.IntN(100) {
			result.Alerts = append(result.Alerts, newRandomAlert(random, result.Cluster, int64(len(alerts)+index+1), nameCount))
		}
		if activatesStormBlocks && resultCount == 150 {
			store.ApplyFeatureVersion(feature.Release031) // From here on, a block whose first and last times are equal has runs.
		}
		store.now = store.now.Add(time.Duration(random.IntN(5)-1) * time.Second)
		if alerts = append(alerts, store.applyOutcomes(result)...); resultCount == 100 {
			store.restoreFromCheckpoint()
		}
	}
	lines := make([]string, len(alerts))
	for index := range alerts {
		line, err := json.Marshal(alerts[index])
		require.NoError(t, err)
		require.EqualValues(t, index+1, alerts[index].Seq)
		lines[index] = string(line) + "\n"
	}
	rapid.Check(t, func(t *rapid.T) {
		query := drawQuery(t, alerts)
		var expected, actual []uint64
		for index := range alerts {
			if alerts[index].Seq > query.After && query.Matches(&alerts[index]) {
				expected = append(expected, alerts[index].Seq)
			}
		}
		if query.Newest > 0 {
			expected = keepLast(expected, query.Newest)
		}
		expectedCursor := max(query.After, uint64(len(alerts)))
		if query.Limit > 0 && len(expected) >= query.Limit {
			expected, expectedCursor = expected[:query.Limit], expected[query.Limit-1]
		}
		cursor, err := store.ScanAlerts(query, func(seq uint64, line []byte) error {
			if actual = append(actual, seq); string(line) != lines[seq-1] {
				return fmt.Errorf("alert %d is %s", seq, line)
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedCursor, cursor)

		index := rapid.IntRange(0, len(alerts)-1).Draw(t, "index")
		line, err := store.FindAlert(alerts[index].Cluster, alerts[index].Version)
		require.NoError(t, err)
		require.Equal(t, lines[index], string(line))
	})
}

func TestIndexFindsTheNodesOfOmittedEvidence(t *testing.T) {
	store, random := newTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	var names []string
	for index := range api.MaxListedNodes {
		names = append(names, fmt.Sprint("other-", index))
	}
	result := cluster.EpochOutcome{Cluster: "a"}
	var expected, actual []uint64
	for index := range 2*blockAlertCount + 3 {
		alert := newRandomAlert(random, "a", int64(index+1), 1+100*(index/blockAlertCount))
		if offset := index % blockAlertCount; offset < 2 {
			alert.OmittedEvidence = []api.OmittedEvidence{{Nodes: []api.NodeList{{"omitted"}, api.NewNodeList(names)}[offset]}}
			expected = append(expected, uint64(index+1))
		}
		result.Alerts = append(result.Alerts, alert)
	}
	store.applyOutcomes(result)
	_, err := store.ScanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Node: "omitted"}}, func(seq uint64, _ []byte) error {
		actual = append(actual, seq)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestIndexFindsFullTenantListsOnceItsGateIsActive(t *testing.T) {
	var names []string
	for index := range api.MaxAlertTenants {
		names = append(names, fmt.Sprintf("a%04d", index))
	}
	for version, expected := range map[feature.Version][]uint64{feature.Release020: {129}, feature.Release030: {1, 65, 129}} {
		store, random := newTestStore(t, Options{TailBytes: 1}), rand.New(rand.NewPCG(1, 2))
		store.ApplyFeatureVersion(version)
		store.restoreFromCheckpoint()
		result := cluster.EpochOutcome{Cluster: "a"}
		for index := range 2*blockAlertCount + 3 {
			alert := newRandomAlert(random, "a", int64(index+1), 1)
			if offset := index % blockAlertCount; offset < 2 {
				alert.Tenants = names[offset:]
			}
			result.Alerts = append(result.Alerts, alert)
		}
		store.applyOutcomes(result)
		store.restoreFromCheckpoint()
		var actual []uint64
		_, err := store.ScanAlerts(api.AlertQuery{AlertFilter: api.AlertFilter{Tenant: "omitted"}}, func(seq uint64, _ []byte) error {
			actual = append(actual, seq)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual, "feature version %d", version)
	}
}
