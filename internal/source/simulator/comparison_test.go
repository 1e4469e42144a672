package simulator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

func TestCompareAlertsClassifiesEveryDifference(t *testing.T) {
	fleet := newFleet(t, simulator.PresetTiny, func(*simulator.Config) {})
	var alerts []api.Alert
	var falseAlert api.Alert
	for len(alerts) < 3 {
		commit := fleet.Next(0)
		if alert := (api.Alert{ID: commit.Action.ID(), Cluster: commit.Action.Cluster, Rules: commit.Rules}); commit.Rules != nil {
			alerts = append(alerts, alert)
		} else {
			falseAlert = alert
		}
	}
	require.NoError(t, fleet.CompareAlerts(append(alerts, api.Alert{ID: "other:1", Cluster: "other"})).Err())

	alerts[2].Rules = append(alerts[2].Rules, api.RuleAdmissionOvercommit)
	comparison := fleet.CompareAlerts([]api.Alert{alerts[1], alerts[1], alerts[2], falseAlert})
	require.Equal(t, "3 expected alerts: 1 missed, 1 false, 1 repeated, 1 with wrong rules", comparison.String())
	require.Equal(t, []string{alerts[0].ID}, comparison.Missed)
	require.Equal(t, []string{alerts[1].ID}, comparison.Repeated)
	require.Equal(t, []string{falseAlert.ID}, comparison.False)
	require.ErrorContains(t, comparison.Err(), alerts[2].ID)
}
