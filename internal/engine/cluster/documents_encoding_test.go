package cluster_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec/alerttest"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// removeOmittedTenants removes what no ledger states before feature.BreachTenants.
func removeOmittedTenants(documents *cluster.Documents) {
	clearTenants := func(items []api.OmittedEvidence) {
		for index := range items {
			items[index].Tenants, items[index].AffectsNoTenant = nil, false
		}
	}
	for index, alert := range documents.Alerts {
		documents.Alerts[index].HasCompleteLists = false
		clearTenants(alert.OmittedEvidence)
	}
	for index, activation := range documents.Activations {
		documents.Activations[index].HasCompleteLists = false
		clearTenants(activation.OmittedEvidence)
	}
}

func TestCompactResultDecodesAsItsJSONFormDoes(t *testing.T) {
	for seed := range uint64(600) {
		result := cluster.Result{Name: "a", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: "a"}}}}
		documents := &result.Outcome.Epochs[0].Documents
		alerttest.NewGenerator(seed).Fill(documents)
		version := feature.Version(feature.Release031)
		if seed%2 == 0 {
			version = feature.Release030
			removeOmittedTenants(documents)
		}
		earlier, compact := result.EncodeForVersion(feature.Release020), result.EncodeForVersion(version)
		require.Equal(t, len(documents.Alerts) > 0, bytes.Contains(earlier, []byte(`{"alerts":[{"seq":`)), "release 0.2.0 reads only JSON")
		require.NotContains(t, string(compact), `"alerts"`)
		expected, err := cluster.DecodeResult(earlier)
		require.NoError(t, err)
		decoded, err := cluster.DecodeResult(compact)
		require.NoError(t, err)
		require.Equal(t, expected, decoded, "seed %d", seed)
	}
}
