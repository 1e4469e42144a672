package server

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listSeqs(feed string) string {
	var seqs []string
	for _, match := range regexp.MustCompile(`"seq":(\d+)`).FindAllStringSubmatch(feed, -1) {
		seqs = append(seqs, match[1])
	}
	return strings.Join(seqs, " ")
}

func TestAlertFilters(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1", 2))
	s.checkActions(t, formatOvercommit("eu-1@2", 1))
	s.checkActions(t, `{"cluster":"eu-10","version":1,"tenant":"acme","put_quota":{"tenant":"globex"}}`)
	third, err := s.client.Alert(t.Context(), "eu-1@2:2")
	require.NoError(t, err)
	raisedAt := third.RaisedAt.UTC().Format(time.RFC3339Nano)
	for query, expectedSeqs := range map[string]string{
		"":                            "1 2 3 4",
		"after=2":                     "3 4",
		"after=4":                     "",
		"before=4&newest=2":           "2 3",
		"cluster=eu-1":                "1 2 3",
		"cluster=eu-1@2":              "3",
		"tenant=globex":               "4",
		"rule=cross-tenant-write":     "4",
		"node=node-1":                 "1 3",
		"actor=actor-2":               "2",
		"since=" + raisedAt:           "3 4",
		"until=" + raisedAt:           "1 2",
		"limit=1&after=1":             "2",
		"newest=2&cluster=eu-1":       "2 3",
		"follow=true&after=1&limit=2": "2 3",
	} {
		actual := s.sendRequest("GET /v1/alerts?"+query, nil)
		require.Equal(t, http.StatusOK, actual.code, actual.body)
		require.Equal(t, expectedSeqs, listSeqs(actual.body), query)
	}
}

func TestRangeQueries(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("eu-1", 1))
	for path, expected := range map[string]string{
		"verdicts?cluster=eu-1&to=1":      `{"id":"eu-1:1","verdict":"safe"}`,
		"verdicts?cluster=eu-1&from=2":    `{"id":"eu-1:2","verdict":"violation","rules":["node-overcommit"]}`,
		"verdicts?cluster=eu-2":           ``,
		"window?cluster=eu-1&from=1&to=1": `{"result":"clear"}`,
		"window?cluster=eu-1&from=0&to=2": `{"result":"violations"}`,
		"window?cluster=eu-1&from=1&to=3": `{"result":"unchecked"}`,
		"window?cluster=eu-2&from=1&to=1": `{"result":"unchecked"}`,
	} {
		require.Equal(t, expected, strings.TrimSpace(s.sendRequest("GET /v1/"+path, nil).body))
	}
	requireReply(t, s.sendRequest("GET /v1/alerts/eu-1:1", nil), http.StatusNotFound, "eu-1:1")
	requireReply(t, s.sendRequest("GET /v1/findings?cluster=eu-2", nil), http.StatusNotFound, "eu-2")
}

func TestInvalidParametersAreNamed(t *testing.T) {
	s := startServer(t, Options{})
	for path, expectedError := range map[string]string{
		"verdicts":                       "parameter cluster is required",
		"verdicts?cluster=EU":            "parameter cluster",
		"verdicts?cluster=a&from=-1":     "parameter from",
		"verdicts?cluster=a&to=1e3":      "parameter to",
		"verdicts?cluster=a&from=2&to=1": "from (2) is greater than parameter to (1)",
		"window?cluster=a&from=1":        "parameter to is required",
		"alerts?tennant=acme":            `unknown parameter \"tennant\"`,
		"alerts?actor=a&actor=b":         "more than once",
		"alerts?actor=%zz":               "invalid query string",
		"alerts?follow=yes":              "true or false",
		"alerts?since=2027-01-07":        "RFC 3339",
		"alerts?newest=10001":            "from 1 to 10000",
		"alerts?newest=1&limit=1":        "cannot be combined",
		"alerts/eu-1":                    "eu-1",
	} {
		requireReply(t, s.sendRequest("GET /v1/"+path, nil), http.StatusBadRequest, expectedError)
	}
}

func TestFeedSendsKeepAlivesOnlyWhileInTouchWithTheCell(t *testing.T) {
	s := startServer(t, Options{})
	s.node.isIsolated.Store(true)
	response, err := http.Get(s.URL + "/v1/alerts?follow=true&keepalive=50ms")
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	time.Sleep(4 * minKeepAliveInterval)
	s.checkActions(t, formatOvercommit("eu-1", 1))
	require.True(t, lines.Scan())
	require.Equal(t, "1", listSeqs(lines.Text()))

	s.node.isIsolated.Store(false)
	require.True(t, lines.Scan())
	require.Empty(t, lines.Text())
	response.Body.Close()
	require.Eventually(t, func() bool { return s.handler.followerCount.Load() == 0 }, waitTimeout, pollInterval)

	s.handler.followerCount.Store(maxFollowers)
	requireReply(t, s.sendRequest("GET /v1/alerts?follow=true", nil), http.StatusTooManyRequests, "followers")
}

func TestFailedStreamDoesNotLookComplete(t *testing.T) {
	s := startServer(t, Options{})
	s.handler.mux.HandleFunc("GET /failing", func(w http.ResponseWriter, r *http.Request) {
		_ = s.handler.streamLines(w, r, func(stream *lineStream) error {
			return errors.Join(stream.writeDocument(1), stream.flush(), errors.New("store failed"))
		})
	})
	requireReply(t, s.sendRequest("GET /failing", nil), 0, io.ErrUnexpectedEOF.Error())
}
