package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// singleNode is a cell of one node with a webhook. It records each webhook-id after the path of its URL.
type singleNode struct {
	t           *testing.T
	cell        *localcell.Cell
	receiverURL string
	// lastVersions has the newest version of each epoch.
	lastVersions map[string]int
	mutex        sync.Mutex
	keys         []string
}

func startSingleNode(t *testing.T, settings string) *singleNode {
	t.Parallel()
	c := &singleNode{t: t, lastVersions: map[string]int{}}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.keys = append(c.keys, r.URL.Path+" "+r.Header.Get("webhook-id"))
	}))
	t.Cleanup(receiver.Close)
	keyPath := harness.WriteFile(t, "key", "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u")
	c.receiverURL = receiver.URL
	c.cell, _ = harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	c.applyConfig("/pager", "incidents", settings)
	return c
}

func (c *singleNode) applyConfig(path, mode, settings string) {
	settings += fmt.Sprintf("\nincidents: {resolve_after: 1s}\nreceivers: [{name: pager, webhook: {url: '%s%s', signing_secret: key, mode: %s}}]", c.receiverURL, path, mode)
	runOnCell(c.t, c.cell, 0, "config", "apply", harness.WriteFile(c.t, "config.yaml", settings))
}

func (c *singleNode) send(epoch string, bodies ...string) {
	var lines strings.Builder
	for _, body := range bodies {
		c.lastVersions[epoch]++
		fmt.Fprintf(&lines, `{"cluster":%q,"version":%d,"actor":"scheduler",%s}`+"\n", epoch, c.lastVersions[epoch], body)
	}
	fmt.Fprintf(&lines, `{"cluster":%q,"version":%d,"heartbeat":{}}`, epoch, c.lastVersions[epoch])
	postActions(c.t, c.cell.Nodes[0], lines.String(), http.StatusOK)
}

// waitForKey keeps epoch current until a key matches pattern, and returns all keys.
func (c *singleNode) waitForKey(epoch, pattern string) (keys []string) {
	c.t.Helper()
	harness.WaitUntil(c.t, func(t *assert.CollectT) {
		c.send(epoch)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		keys = slices.Clone(c.keys)
		require.Regexp(t, pattern, strings.Join(keys, "\n"))
	})
	return keys
}

// listOtherKeys returns the keys that arrive until a breach in a further cluster has paged and resolved.
func (c *singleNode) listOtherKeys() []string {
	c.send("marker", formatNode("node"), formatCPUBind("pod", "node", 11))
	c.waitForKey("marker", "marker:.*:opened")
	c.send("marker", `"unbind":{"pod":"pod"}`)
	return slices.DeleteFunc(c.waitForKey("marker", "marker:.*:resolved"), func(key string) bool { return strings.Contains(key, "marker") })
}

func formatNode(name string) string {
	return fmt.Sprintf(`"put_node":{"name":%q,"capacity":{"cpu":10}}`, name)
}

func formatCPUBind(pod, node string, cpu int) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%[1]q,"node":%q,"requests":{"cpu":%d}}`, pod, node, cpu)
}

func formatSnapshot(bodies ...string) string {
	return `"snapshot":{"objects":[{` + strings.Join(bodies, "},{") + `}]}`
}

func TestSecondBreachOfOneSchedulerPages(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("eu-1", formatNode("a"), formatNode("b"), formatCPUBind("p1", "a", 11), formatCPUBind("p2", "b", 11), formatCPUBind("p3", "b", 1))
	keys := slices.Sorted(slices.Values(c.listOtherKeys()))
	require.Regexp(t, `^/pager eu-1:3:node-overcommit:at-\d+:opened /pager eu-1:4:node-overcommit:at-\d+:opened$`, strings.Join(keys, " "))
}

func TestNewEpochKeepsItsIncidentAndPagesForANewConflict(t *testing.T) {
	c := startSingleNode(t, "")
	state := []string{formatNode("a"), formatNode("b"), formatCPUBind("p1", "a", 11)}
	c.send("eu-1", state...)
	c.waitForKey("eu-1", "eu-1:.*:opened")
	c.send("eu-1@2", formatSnapshot(append(state, formatCPUBind("p2", "b", 11))...))
	c.waitForKey("eu-1@2", "eu-1@2:.*:opened")
	keys := c.listOtherKeys()
	require.Len(t, keys, 2)
	require.NotContains(t, strings.Join(keys, " "), "resolved")
}

func TestFindingsOfAClusterIncludeItsNewEpoch(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("us-1", formatNode("a"))
	c.send("us-1@2", formatSnapshot(formatNode("a")), formatCPUBind("p1", "a", 11))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, c.cell.Nodes[0].URL+"/v1/findings?cluster=us-1"), "node-overcommit")
	})
}

func TestOvercommitmentInTheFirstSnapshotPages(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("eu-1", formatSnapshot(formatNode("a"), formatCPUBind("p1", "a", 15)))
	require.Regexp(t, `^/pager eu-1:1:existing-conditions:at-\d+:opened$`, strings.Join(c.listOtherKeys(), " "))
}

func TestViolationPagesWhenItsExceptionExpires(t *testing.T) {
	c := startSingleNode(t, "")
	c.applyConfig("/pager", "incidents", "exceptions: [{rule: node-overcommit, reason: r, expires: "+time.Now().Add(3*time.Second).UTC().Format(time.RFC3339)+"}]")
	c.send("eu-1", formatNode("a"), formatCPUBind("p1", "a", 11))
	require.Len(t, c.waitForKey("eu-1", "eu-1:.*:opened"), 1)
}

func TestAlertIsFoundForEachOfNineTenants(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("eu-1", `"put_node":{"name":"a","capacity":{"cpu":8}}`)
	for index := range 9 {
		tenant := fmt.Sprint("tenant-", index)
		c.send("eu-1", fmt.Sprintf(`"put_namespace":{"name":%q,"tenant":%[1]q}`, tenant),
			fmt.Sprintf(`"put_policy":{"namespace":%q,"name":"deny","all_pods":true}`, tenant), formatCPUBind(tenant, "a", 1))
	}
	c.waitForKey("eu-1", "node-overcommit.*:opened")
	for index := range 9 {
		require.Contains(t, getBody(t, fmt.Sprintf("%s/v1/alerts?rule=node-overcommit&tenant=tenant-%d", c.cell.Nodes[0].URL, index)), "eu-1:28")
	}
}

func TestRetiredClusterSendsNoPage(t *testing.T) {
	c := startSingleNode(t, "retired_clusters: [eu-1]")
	c.send("eu-1", formatNode("a"), formatCPUBind("p1", "a", 11))
	require.Empty(t, c.listOtherKeys())
}

func TestNewWebhookURLGetsNoResolutionWithoutTheOpening(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("eu-1", formatNode("a"), formatCPUBind("p1", "a", 11))
	c.waitForKey("eu-1", "/pager eu-1:.*:opened")
	c.applyConfig("/new", "incidents", "")
	c.send("eu-1", `"unbind":{"pod":"p1"}`)
	keys := c.waitForKey("eu-1", "/new eu-1:.*:resolved")
	require.Regexp(t, "(?s)/new eu-1:[^ ]*:opened.*/new eu-1:[^ ]*:resolved", strings.Join(keys, "\n"))
}

func TestLostWindowMetricCountsPastTheListedWindows(t *testing.T) {
	c := startSingleNode(t, "")
	c.send("eu-1", formatNode("a"))
	for index := range 110 {
		postActions(t, c.cell.Nodes[0], fmt.Sprintf(`{"cluster":"eu-1","version":%d,"prev_version":%d,"snapshot":{}}`, 11+10*index, 1+10*index), http.StatusOK)
	}
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, c.cell.Nodes[0].URL+"/metrics"), `plimsoll_cluster_lost_windows{cluster="eu-1"} 110`)
	})
}
