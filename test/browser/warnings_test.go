//go:build browser

package browser_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestNothingIsGreenForClusterThatIsNotFullyChecked(t *testing.T) {
	_, cellClient, p := openHealthyCell(t)
	attachCluster(t, cellClient, `{"cluster":"lost","version":1,"unbind":{"pod":"a"}}
		{"cluster":"lost","version":9,"prev_version":0,"snapshot":{}}`)
	attachCluster(t, cellClient, `{"cluster":"uncovered","version":1,"put_coverage":{"gaps":[{"reason":"no permission","rules":["quota-exceeded"]}]}}`)
	for cluster, expected := range map[string]string{"lost": "1 lost window.", "uncovered": "1 coverage gap.", "absent": "no cluster named absent"} {
		p.openView("?cluster=" + cluster)
		p.waitForText("Open incidents of cluster " + cluster)
		p.waitForText(expected)
		require.Zero(t, p.evaluateNumber(countGreenScript), cluster)
	}
}

func TestAlertPageWarnsWithoutQuorumAndWhenScrolled(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	attachCluster(t, cellClient, resurrection)
	p := openPage(t, cell.Nodes[0].URL+"/#/alerts/eu-1:6")
	p.waitForText("Now: still standing")
	cell.Nodes[1].Kill()
	cell.Nodes[2].Kill()
	p.waitForText("has no quorum")
	p.waitForText("Whether it still stands is unknown")

	p.runSteps(chromedp.EmulateViewport(800, 300))
	require.Greater(t, p.evaluateNumber("scrollTo(0, document.body.scrollHeight), Math.round(scrollY)"), 300)
	cell.Nodes[0].Kill()
	p.waitForText("This page has no current data")
	require.Zero(t, p.evaluateNumber(`Math.abs(Math.round(document.querySelector("#stale").getBoundingClientRect().top))`))
}

func TestRevokingTokenRemovesData(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{Secure: true})
	attachCluster(t, cellClient, resurrection)
	secret, _ := harness.RunCommand(t, 0, "tokens", "--file", cell.Credentials.TokensFile, "create", "viewer", "--role", "read")
	p := openPage(t, cell.Nodes[0].URL)
	p.waitForText("Sign in")
	p.runSteps(chromedp.SendKeys("#token", strings.TrimSpace(secret)+"\r"))
	p.waitForText("120Gi of 80Gi")
	harness.RunCommand(t, 0, "tokens", "--file", cell.Credentials.TokensFile, "revoke", "viewer")
	p.waitForText("unknown or revoked")
	require.Zero(t, p.countElements("main *"))
}
