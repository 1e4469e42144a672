//go:build browser

package browser_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var alertmanagerBinary = flag.String("alertmanager", "alertmanager", "the Alertmanager executable")

// startAlertmanager runs the shipped routes. link gets the address in the last page of an incident.
func startAlertmanager(t *testing.T, link *atomic.Pointer[string]) (url string) {
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var page struct {
			Alerts []struct{ GeneratorURL string }
		}
		if json.NewDecoder(r.Body).Decode(&page) == nil && len(page.Alerts) > 0 && page.Alerts[0].GeneratorURL != "" {
			link.Store(&page.Alerts[0].GeneratorURL)
		}
	}))
	t.Cleanup(pager.Close)
	shipped, err := os.ReadFile("../../deploy/alertmanager/alertmanager.yaml")
	require.NoError(t, err)
	configPath := harness.WriteFile(t, "alertmanager.yaml", string(shipped)+"    webhook_configs: [{url: '"+pager.URL+"'}]\n")
	port, err := localcell.ReservePort()
	require.NoError(t, err)
	t.Cleanup(port.Release)
	process, err := localcell.StartProcess(exec.CommandContext(t.Context(), *alertmanagerBinary, "--config.file", configPath,
		"--storage.path", t.TempDir(), "--web.listen-address", port.Address, "--cluster.listen-address="))
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Wait() })
	return "http://" + port.Address
}

func TestLinkInAnAlertmanagerPageLeadsToTheIncidentAndItsNode(t *testing.T) {
	var link atomic.Pointer[string]
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	settings := fmt.Sprintf("console_url: %s\nreceivers: [{name: on-call, alertmanager: {urls: ['%s']}}]", cell.Nodes[0].URL, startAlertmanager(t, &link))
	harness.RunCommand(t, 0, append(cell.ClientArguments(), "config", "apply", harness.WriteFile(t, "config.yaml", settings))...)
	attachCluster(t, cellClient, strings.NewReplacer(`"eu-1"`, `"eu-1@2"`, `"name":"node7/gpu"`, `"name":"node7/gpu","node":"node7"`).Replace(resurrection))
	require.Eventually(t, func() bool { return link.Load() != nil }, harness.WaitTimeout, harness.PollInterval)

	p := openPage(t, *link.Load())
	p.waitForText("eu-1@2:6:counter-overcommit")
	p.waitForText("Still standing: 1 condition.")
	p.clickElement(`a[href*="node=node7"]`)
	p.waitForText("Counters of node node7")
	p.waitForText("node7/gpu memory: 120Gi of 80Gi")
	p.waitForText("globex-prod/infer-2")
	p.saveScreenshot("node")
}
