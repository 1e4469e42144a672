package incident_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestIncidentsOfOneClusterDoNotSuppressPagesOfAnother(t *testing.T) {
	c := newCell(t)
	for index := range 5001 {
		c.raise(newAlert(strconv.Itoa(index), newEvidence(criticalRule, strconv.Itoa(index))))
	}
	c.epoch = "us-1"
	for index := range 100 {
		c.raise(newAlert(strconv.Itoa(index), newEvidence(criticalRule, strconv.Itoa(index))))
	}
	require.Equal(t, 32+1, len(c.tracker.List(api.IncidentFilter{Cluster: "us-1"}, false)))
}

func TestRefusedRunsNeverBlockNewAlerts(t *testing.T) {
	const runCount = 50_010
	var even []uint64
	for index := range uint64(runCount) {
		even = append(even, 2*index+2)
	}
	for expectedDroppedCount, report := range map[uint64]incident.ProgressReport{10: {Accepted: even}, 0: {Skipped: even}} {
		c := newCell(t)
		receiver := newWebhook("archive")
		receiver.Webhook.Mode = config.WebhookAlerts
		c.setReceivers(receiver)
		c.seq = 2 * runCount
		c.breach("node1")
		c.commitProgress("archive", report)
		require.Contains(t, c.listSendable("archive"), c.seq)
		require.Equal(t, expectedDroppedCount, c.tracker.GetDroppedCount(), "a receiver that is only down loses nothing")
	}
}
