//go:build browser

package browser_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/security/securitytest"
	"github.com/to-harbor/plimsoll/test/harness"
)

// signInAs clicks from a timer, because a navigation could end the script before it returns.
func (p page) signInAs(user string) {
	p.t.Helper()
	p.waitForText("Sign in with 127.0.0.1")
	p.evaluateNumber("setTimeout(() => document.querySelector(`#single-sign-on`).click(), 100), 0")
	p.waitForText("Continue as cancel")
	p.evaluateNumber("setTimeout(() => document.querySelector(`#" + user + "`).click(), 100), 0")
}

func TestConsoleSignsInWithTheProvider(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{Secure: true})
	attachCluster(t, cellClient, resurrection)
	provider := harness.AddProvider(t, cell, cellClient)
	p := openPage(t, cell.Nodes[0].URL+"/#/alerts/eu-1:6")
	p.signInAs("cancel")
	p.waitForText("The provider refused the sign-in: access_denied")
	p.signInAs("guest")
	p.waitForText("has no role")

	p.signInAs("ada")
	p.waitForText("120Gi of 80Gi")
	require.Equal(t, 1, p.evaluateNumber("+(location.search === `` && location.hash === `#/alerts/eu-1:6`)"))
	expired := provider.SignToken(securitytest.Claims{"aud": securitytest.ClientID, "sub": "ada", "groups": "sre", "exp": 1})
	p.evaluateNumber("sessionStorage.setItem(`plimsoll-token`, `" + expired + "`), 0")
	p.openView("silences?node=node7")
	p.waitForText("Reason")
	p.runSteps(chromedp.SendKeys("#add-silence [name=comment]", "upgrade\r"))
	p.waitForText("Added by oidc:ada@example.com")

	p.openView("alerts/eu-1:6")
	p.clickElement("#sign-out")
	p.signInAs("grace")
	p.waitForText("counter-overcommit at pool")
	require.Zero(t, p.evaluateNumber("+/birch|globex|Silences/.test(document.querySelector(`main`).innerHTML)"))
	p.saveScreenshot("tenant")

	forged := openPage(t, cell.Nodes[0].URL+"/?code=foreign&state=foreign")
	forged.waitForText("This tab did not begin that sign-in")
}
