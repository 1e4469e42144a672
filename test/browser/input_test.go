//go:build browser

package browser_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func TestRepeatedClickAddsAndExpiresOneSilence(t *testing.T) {
	_, cellClient, p := openHealthyCell(t)
	p.openView("silences?tenant=acme")
	p.waitForText("Reason")
	p.runSteps(chromedp.SendKeys("#add-silence [name=comment]", "first"))
	p.evaluateNumber(`[1, 2].forEach(() => document.querySelector("#add-silence button").click()), 0`)
	p.waitForText("tenant acme, until")
	_, err := cellClient.AddSilence(t.Context(), api.SilenceRequest{IncidentFilter: api.IncidentFilter{Tenant: "globex"}, Duration: "1h", Comment: "second"})
	require.NoError(t, err)
	p.waitForText("tenant globex, until")
	require.Equal(t, 2, p.countElements("#silences li"))

	p.clickElement("#silences li:first-child button")
	p.waitForText("Expired by")
	require.Zero(t, p.countElements("#silences li:first-child button"), "a second click at the same position would expire another silence")
	require.Equal(t, 1, p.countElements("#silences li button"))
}

func TestOnlyAMousePausesTheAlerts(t *testing.T) {
	_, cellClient, p := openHealthyCell(t)
	sendViolation := func(version int64) {
		violation := action.Action{Cluster: "us-1", Version: version, PrevVersion: version - 1, Tenant: "acme", Body: &action.PutQuota{Tenant: "globex"}}
		require.NoError(t, cellClient.Send(t.Context(), []action.Action{violation}))
	}
	sendViolation(1)
	p.openView("alerts")
	p.waitForText("us-1:1 ")
	p.runSteps(chromedp.Click("#alerts li small"))
	p.waitForText("Paused")

	// The row stays hovered, as it does after a tap.
	p.evaluateNumber(`dispatchEvent(new PointerEvent("pointerover", {pointerType: "touch"})), 0`)
	sendViolation(2)
	p.waitForText("us-1:2 ")
	require.Equal(t, 1, p.countElements("#alerts .rows:hover"))
}
