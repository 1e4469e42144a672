package server

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestQueriesCopyOnlyLedgersThatFitInMemory(t *testing.T) {
	const memoryLimitBytes, batchSize = 8 << 20, 500
	s := &testServer{Server: httptest.NewUnstartedServer(nil), memoryLimitBytes: memoryLimitBytes}
	s.start(t, Options{Ownership: fleet.NewOwnership("", api.CellMap{})})
	s.checkActions(t, formatOvercommit("small", 1))
	s.checkActions(t, `{"cluster":"large","version":1,"bind":{"pod":"first","namespace":"a","node":"rare"}}
{"cluster":"large","version":2,"put_namespace":{"name":"a","tenant":"acme"}}`)
	for version := 3; s.node.Status().Memory.LedgerBytes <= memoryLimitBytes/5*2; {
		var lines strings.Builder
		for end := version + batchSize; version < end; version++ {
			fmt.Fprintf(&lines, `{"cluster":"large","version":%[1]d,"bind":{"pod":"%0100[1]d","namespace":"b","node":"n"}}`+"\n", version)
		}
		s.checkActions(t, lines.String())
	}
	for _, path := range []string{"/v1/holders?cluster=large&node=rare&version=2000", "/v1/export?cluster=large&from=1&to=1"} {
		requireReply(t, s.sendRequest("GET "+path, nil), http.StatusTooManyRequests, "three quarters of --memory-limit")
	}
	requireReply(t, s.sendRequest("GET /v1/holders?cluster=large&tenant=absent", nil), http.StatusOK, `"holders":[]`)
	requireReply(t, s.sendRequest("GET /v1/holders?cluster=large&node=rare", nil), http.StatusOK, `"first"`)
	requireReply(t, s.sendRequest("GET /v1/holders?cluster=small&version=1", nil), http.StatusOK, `"holders"`)
}
