package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageEndsUnderTheLabelsOfItsReport(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.nodes[1].machine.Kill()
	f.world.RunFor(time.Second)
	f.hasNoQuorum = true
	reported := f.takeAlerts("am", 2*time.Minute)["PlimsollNoQuorum"]
	changed := newAlertmanagerReceiver("http://am")
	changed.Alertmanager.Labels = map[string]string{"team": "other"}
	f.setReceivers(changed)
	f.hasNoQuorum = false
	require.Equal(t, reported.Labels, f.takeAlerts("am", time.Second)["PlimsollNoQuorum"].Labels)
}

func TestCellThatAwaitsTheDirectoryDoesNotRepeatOpenings(t *testing.T) {
	f := newFixture(t, newAlertmanagerReceiver("http://am"))
	f.raiseAlerts(1)
	f.takeRequests("am", time.Second)
	f.awaitsDirectory = true
	require.NotContains(t, f.takeAlerts("am", time.Minute), incidentAlertName, "its cluster may have left, and nothing would end the alert")
}
