package server

import (
	"html"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// findHoldersRequest returns the request of the page's first link to holders.
func findHoldersRequest(t *testing.T, page reply) string {
	link := regexp.MustCompile(`href="#/holders(\?[^"]+)"`).FindStringSubmatch(page.body)
	require.NotNil(t, link, page.body)
	return "GET /console/holders" + html.UnescapeString(link[1])
}

func TestAlertLinksToItsHoldersOverTime(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, twoTenants)
	s.checkActions(t, `{"cluster":"eu-1","version":6,"put_pool":{"name":"gpus","counters":{"memory":80},"devices":[{"name":"d","consumes":{"memory":40}},{"name":"e"}]}}
{"cluster":"eu-1","version":7,"allocate":{"claim":"<first>","namespace":"a","devices":[{"pool":"gpus","device":"d"}]}}
{"cluster":"eu-1","version":8,"allocate":{"claim":"second","namespace":"g","devices":[{"pool":"gpus","device":"d"}]}}
{"cluster":"eu-1","version":9,"allocate":{"claim":"elsewhere","namespace":"g","devices":[{"pool":"gpus","device":"e"}]}}
`)
	s.checkActions(t, `{"cluster":"eu-1","version":10,"unbind":{"pod":"p"}}
{"cluster":"eu-1","version":11,"put_node":{"name":"node7","capacity":{"cpu":4}}}
`)
	page := s.sendRequest(findHoldersRequest(t, s.sendRequest("GET /console/overview?cluster=eu-1&node=node7", nil)), nil)
	requireReply(t, page, http.StatusOK, "Holders of node node7")
	require.Contains(t, page.body, "at most 2, and a limit of 4")
	require.Regexp(t, `<td>a/p</td><td>acme</td><td>node7</td><td>cpu=2</td><td>[^<]*version 5</td><td>20[^<]* UTC</td>`, page.body)

	page = s.sendRequest(findHoldersRequest(t, s.sendRequest("GET /console/alerts/eu-1:8", nil)), nil)
	requireReply(t, page, http.StatusOK, "Holders of pool gpus, device d")
	require.Regexp(t, `(?s)exclusive holds</h2>.*at most 2, and a limit of 1.*</svg>acme .*</svg>globex .*a/&lt;first&gt;`, page.body)
	require.NotContains(t, page.body, "elsewhere")

	for query, expected := range map[string]string{
		"cluster=eu-1&at=2027-01-01T00:00:00Z": "either parameter node or parameter pool", "cluster=eu-1&node=node7": "at",
		"cluster=eu-1&node=node7&at=9000-01-01T00:00:00Z": "is after the cell's time",
	} {
		requireReply(t, s.sendRequest("GET /console/holders?"+query, nil), http.StatusBadRequest, expected)
	}
	requireReply(t, s.sendRequest("GET /console/holders?cluster=eu-1&node=node7&at=2020-01-01T00:00:00Z", nil), http.StatusNotFound, "a ledger of cluster eu-1 at that time")
}
