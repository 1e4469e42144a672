//go:build browser

package browser_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestNavigationHasNoDeadEnds(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1, Secure: true})
	attachCluster(t, cellClient, `{"cluster":"eu-1","version":1,"put_node":{"name":"n","capacity":{"gpu":1}}}
		{"cluster":"eu-1","version":2,"bind":{"pod":"p","namespace":"a","node":"n","requests":{"gpu":2}}}`)
	signIn := func(name string, scope ...string) page {
		secret, _ := harness.RunCommand(t, 0, append([]string{"tokens", "--file", cell.Credentials.TokensFile, "create", name, "--role", "read"}, scope...)...)
		p := openPage(t, cell.Nodes[0].URL)
		p.waitForText("Sign in")
		p.runSteps(chromedp.SendKeys("#token", strings.TrimSpace(secret)+"\r"))
		p.waitForText("Open incidents")
		return p
	}
	waitForElement := func(p page, selector string) {
		harness.WaitUntil(t, func(c *assert.CollectT) { require.Positive(c, p.countElements(selector), selector) })
	}

	requireExit := func(p page, address, expected string) {
		p.openView(address)
		p.waitForText(expected)
		require.False(t, p.isVisible("#sign-in"))
		p.clickElement("#exit")
		p.waitForText("Open incidents")
		require.False(t, p.isVisible("#exit") || p.isVisible("#loading"))
	}
	requireExit(signIn("tenant", "--tenant", "acme"), "?tenant=typo", "does not cover the requested tenant")
	p := signIn("reader")
	requireExit(p, "alert/eu-1:2", "The console has no page at this address")

	// A reader gets no form that needs the role operator.
	for address, selector := range map[string]string{"incidents/eu-1:2:node-overcommit": "#incident", "silences": "#silences"} {
		p.openView(address)
		waitForElement(p, selector)
		require.Zero(t, p.countElements("form[data-method]"))
	}

	// On a phone, the holders table scrolls within its panel.
	p.runSteps(chromedp.EmulateViewport(320, 640))
	p.openView("holders?cluster=eu-1&node=n&at=" + time.Now().UTC().Format(time.RFC3339Nano))
	waitForElement(p, "table.holders")
	p.saveScreenshot("holders-phone")
	require.Zero(t, p.evaluateNumber("document.documentElement.scrollWidth - document.documentElement.clientWidth"))

	p.evaluateNumber("fetch = () => new Promise(() => {}), 0")
	p.openView("alerts")
	p.waitForText("Loading")
}
