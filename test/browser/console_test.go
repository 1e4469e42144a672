//go:build browser

package browser_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/harness"
)

// resurrection over-commits a counter at version 6, after version 5 has dropped a held device.
const resurrection = `
{"cluster":"eu-1","version":1,"put_namespace":{"name":"acme-prod","tenant":"acme"}}
{"cluster":"eu-1","version":2,"put_namespace":{"name":"globex-prod","tenant":"globex"}}
{"cluster":"eu-1","version":3,"put_pool":{"name":"node7/gpu","units":{"memory":"bytes"},"counters":{"memory":85899345920},"devices":[{"name":"mig-0","consumes":{"memory":64424509440}}]}}
{"cluster":"eu-1","version":4,"allocate":{"claim":"a","name":"infer-2","namespace":"globex-prod","devices":[{"pool":"node7/gpu","device":"mig-0"}]}}
{"cluster":"eu-1","version":5,"put_pool":{"name":"node7/gpu","units":{"memory":"bytes"},"counters":{"memory":85899345920},"devices":[{"name":"mig-3","consumes":{"memory":64424509440}}]}}
{"cluster":"eu-1","version":6,"actor":"kube-scheduler","allocate":{"claim":"b","name":"train-4","namespace":"acme-prod","devices":[{"pool":"node7/gpu","device":"mig-3"}]}}`

// attachCluster sends lines, and then heartbeats until the test ends.
func attachCluster(t *testing.T, cellClient *client.Client, lines string) {
	actions, err := action.ParseJSONLines([]byte(lines))
	require.NoError(t, err)
	require.NoError(t, cellClient.Send(t.Context(), actions))
	heartbeat := []action.Action{{Cluster: actions[0].Cluster, Version: actions[len(actions)-1].Version, Body: &action.Heartbeat{}}}
	go wait.Until(func() { _ = cellClient.Send(t.Context(), heartbeat) }, time.Second, t.Context().Done())
}

// openHealthyCell returns the console of the first node, at a time when it shows green.
func openHealthyCell(t *testing.T) (*localcell.Cell, *client.Client, page) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	p := openPage(t, cell.Nodes[0].URL)
	p.waitForText("No cluster is being checked")
	attachCluster(t, cellClient, `{"cluster":"eu-1","version":1,"put_node":{"name":"node7"}}`)
	p.waitForText("1 cluster current. 0 open incidents.")
	require.Eventually(t, func() bool { return p.evaluateNumber(countGreenScript) > 0 }, harness.WaitTimeout, harness.PollInterval)
	return cell, cellClient, p
}

func TestNothingIsGreenWithoutQuorum(t *testing.T) {
	cell, _, p := openHealthyCell(t)
	cell.Nodes[1].Kill()
	cell.Nodes[2].Kill()
	p.waitForText("has no quorum")
	p.waitForText("Checked to 1, unchecked after that version")
	require.Zero(t, p.evaluateNumber(countGreenScript))
	p.saveScreenshot("no-quorum")
	p.openView("incidents")
	p.waitForText("Unknown")
	require.NoError(t, cell.Start(t.Context()))
	p.waitForText("1 cluster current")
}

func TestNothingIsGreenWhileNodeDoesNotAnswer(t *testing.T) {
	cell, _, p := openHealthyCell(t)
	harness.PauseNode(t, cell.Nodes[0])
	p.waitForText("This page has no current data")
	require.Zero(t, p.evaluateNumber(countGreenScript))
	p.saveScreenshot("stale")
}

func TestAlertPagePlotsChargesAndRepublish(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	p := openPage(t, cell.Nodes[0].URL)
	attachCluster(t, cellClient, resurrection)
	p.waitForText("eu-1:6:counter-overcommit")
	p.clickElement("#incidents a")
	p.waitForText("Still standing: 1 condition.")
	p.waitForText("Likely cause: the republish eu-1:5 dropped mig-0, which is still held.")
	p.saveScreenshot("incident")
	p.clickElement("#first-alert")
	p.waitForText("Now: still standing")
	p.waitForText("limit 80Gi")
	p.waitForText("globex 60Gi")
	require.Equal(t, 2, p.countElements(".plot g"))
	require.Equal(t, 1, p.countElements(".plot .republish"))
	p.saveScreenshot("alert")
}

func TestNamesWithMarkupStayText(t *testing.T) {
	const markup = `</title></svg><img src=x onerror=alert(1)><script>alert(2)</script>`
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	attachCluster(t, cellClient, strings.NewReplacer("globex", markup, "node7", markup, "mig-0", markup, "kube-scheduler", markup).Replace(resurrection))
	p := openPage(t, cell.Nodes[0].URL)
	p.waitForText(markup + "/gpu memory over-committed")
	require.Zero(t, p.countElements("main img, main script"))
	for _, path := range []string{"findings", "incidents/eu-1:6:counter-overcommit", "alerts/eu-1:6"} {
		p.openView(path)
		p.waitForText("dropped " + markup)
		require.Zero(t, p.countElements("main img, main script"), path)
	}
	p.saveScreenshot("markup")
}

func TestSecuredConsoleAsksForToken(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{Secure: true})
	attachCluster(t, cellClient, resurrection)
	p := openPage(t, cell.Nodes[0].URL+"/#/alerts/eu-1:6")
	p.waitForText("Sign in")
	require.False(t, p.isVisible("#stale"), "a first visit shows an error")
	for _, attempt := range [][2]string{{"wrong", "unknown or revoked"}, {cell.Credentials.AdminToken, "120Gi of 80Gi"}} {
		p.runSteps(chromedp.SendKeys("#token", attempt[0]+"\r"))
		p.waitForText(attempt[1])
	}
	p.clickElement("#sign-out")
	p.waitForText("Sign in")
	require.Zero(t, p.countElements("main *"))
}

func TestOtherOriginCannotWriteToLoopbackNode(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	otherSite := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`<html><body><script>fetch("` + cell.Nodes[0].URL + `/v1/actions", {method: "POST", mode: "no-cors",
			body: '{"cluster":"forged","version":1,"unbind":{"pod":"p"}}'}).finally(() => document.body.append("answered"))</script>`))
	}))
	defer otherSite.Close()
	openPage(t, otherSite.URL).waitForText("answered")
	attachCluster(t, cellClient, resurrection)
	openPage(t, cell.Nodes[0].URL).waitForText("1 cluster current")
}

func TestOverviewShowsGapsAndFiltersByCluster(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	settings, err := simulator.NewConfig(simulator.PresetDemo)
	require.NoError(t, err)
	settings.Seed, settings.Scale = 1, 3.5
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	require.NoError(t, load.Populate(t.Context(), cellClient, fleet, load.Options{}))
	var traffic errgroup.Group
	t.Cleanup(func() { require.NoError(t, traffic.Wait()) })
	traffic.Go(func() error {
		_, err := load.Run(t.Context(), cellClient, fleet, load.Options{Rate: 3000})
		return err
	})
	attachCluster(t, cellClient, `{"cluster":"lab-1","version":400,"prev_version":0,"snapshot":{}}
		{"cluster":"lab-1","version":1500,"prev_version":400,"unbind":{"pod":"a"}}
		{"cluster":"lab-1","version":2000,"unbind":{"pod":"b"}}`)

	p := openPage(t, cell.Nodes[0].URL)
	p.waitForText("Checked to 1500, unchecked up to version 2000")
	require.Equal(t, 3, p.countElements(`.unchecked[href$="lab-1"] rect`))
	require.Eventually(t, func() bool { return p.countElements("#incidents a") >= 8 }, harness.WaitTimeout, harness.PollInterval)
	p.saveScreenshot("overview")
	p.clickElement(`[href$="lab-1"]`)
	p.waitForText("Newest alerts of cluster lab-1")
	require.Zero(t, p.countElements("#alerts li a"))
}

func TestOperatorWorksAnIncidentAndNothingIsGreenWhileItsFindingStands(t *testing.T) {
	_, cellClient, p := openHealthyCell(t)
	attachCluster(t, cellClient, strings.ReplaceAll(resurrection, "eu-1", "us-1"))
	p.waitForText("1 open incident. 1 critical finding.")
	p.clickElement("#incidents a")
	p.waitForText("Still standing")
	// What is typed survives the refreshes.
	p.runSteps(chromedp.SendKeys("#acknowledge input", "draining "), chromedp.Sleep(2*time.Second), chromedp.SendKeys("#acknowledge input", "node7\r"))
	p.waitForText(": draining node7")
	p.runSteps(chromedp.SendKeys("#close input", "accepted\r"))
	p.waitForText("was resolved (closed)")

	p.openView("")
	p.waitForText("2 clusters current. 0 open incidents. 1 critical finding.")
	require.Zero(t, p.evaluateNumber(countGreenScript))
	require.Equal(t, 1, p.countElements(".tile:first-child#cluster-us-1"))

	p.openView("silences?tenant=acme")
	p.waitForText("None")
	p.runSteps(chromedp.SendKeys("#add-silence [name=comment]", "migration\r"))
	p.waitForText("tenant acme, until")
	p.clickElement("#silences li button")
	p.waitForText("Expired by")
}

func TestAlertsArePagedAndANewOneKeepsTheFocus(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	sendViolations := func(first, last int64) {
		for version := first; version <= last; version++ {
			violation := action.Action{Cluster: "eu-1", Version: version, PrevVersion: version - 1, Tenant: "acme", Body: &action.PutQuota{Tenant: "globex"}}
			require.NoError(t, cellClient.Send(t.Context(), []action.Action{violation}))
		}
	}
	sendViolations(1, 60)
	p := openPage(t, cell.Nodes[0].URL+"/#/alerts")
	p.waitForText("eu-1:60 ")
	p.evaluateNumber(`document.querySelector("#alert-30 a").focus(), 0`)
	sendViolations(61, 65)
	p.waitForText("eu-1:65 ")
	require.Equal(t, 1, p.evaluateNumber(`+document.activeElement.matches("#alert-30 a")`))
	p.clickElement(".more a")
	p.waitForText("eu-1:1 ")
	require.Equal(t, []int{15, 0}, []int{p.countElements("#alerts li"), p.countElements(".more")})
}
