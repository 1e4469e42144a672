//go:build browser

package browser_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestOpenBugNavigation(t *testing.T) {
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

	// A filter outside the token's scope shows the sign-in form.
	tenantPage := signIn("tenant", "--tenant", "acme")
	tenantPage.openView("?tenant=typo")
	waitForElement(tenantPage, "#sign-in:not([hidden])")

	// A reader gets forms that need the role operator.
	p := signIn("reader")
	p.openView("incidents/eu-1:2:node-overcommit")
	waitForElement(p, "#acknowledge")

	// An unknown address shows the overview.
	p.openView("alert/eu-1:2")
	p.waitForText("Open incidents")

	// A request without a reply leaves a page that does not say that it is loading.
	p.evaluateNumber("fetch = () => new Promise(() => {}), 0")
	p.openView("alerts")
	waitForElement(p, "body.loading main:empty")
	require.Zero(t, p.evaluateNumber("+/loading/i.test(document.body.innerText)"))
	t.Skip("expected failure")
}
