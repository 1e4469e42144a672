package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/api"
)

// observedResponse calls observeWrite before each write.
type observedResponse struct {
	deadlineRecorder
	observeWrite func(data []byte)
}

func (r observedResponse) Write(data []byte) (int, error) {
	r.observeWrite(data)
	return len(data), nil
}

func startServerWithIncidents(t *testing.T, count int) *testServer {
	s := startServer(t, Options{})
	var lines strings.Builder
	for number := range count {
		lines.WriteString(formatOvercommit(fmt.Sprint("eu-", number/5), number%5+1))
	}
	s.checkActions(t, lines.String())
	require.Eventually(t, func() bool { return s.handler.options.Incidents.CountOpen()[api.SeverityCritical] >= count }, waitTimeout, pollInterval)
	return s
}

func TestReadersOfIncidentsKeepNoCopyOfTheList(t *testing.T) {
	const incidentCount, readerCount, maxBytesPerIncident = 500, 50, 400
	s := startServerWithIncidents(t, incidentCount)
	initialBytes := measureLiveBytes()
	// Each reader starts the next one at its first line, so that all are open together.
	var readIncidents func(remainingCount int)
	readIncidents = func(remainingCount int) {
		if remainingCount == 0 {
			require.Less(t, measureLiveBytes()-initialBytes, int64(readerCount*incidentCount*maxBytesPerIncident))
			return
		}
		lineCount := 0
		require.NoError(t, s.handler.getIncidents(observedResponse{deadlineRecorder{httptest.NewRecorder()}, func([]byte) {
			if lineCount++; lineCount == 1 {
				readIncidents(remainingCount - 1)
			}
		}}, httptest.NewRequest(http.MethodGet, "/v1/incidents", nil)))
		require.GreaterOrEqual(t, lineCount, incidentCount)
	}
	readIncidents(readerCount)
}

func TestOutlinesOfIncidentsHaveTheirState(t *testing.T) {
	tracker := startServerWithIncidents(t, 10).handler.options.Incidents
	described := tracker.List(api.IncidentFilter{Cluster: "eu-1"}, false)
	require.Len(t, described, 5)
	for index, outline := range tracker.ListOutlines(api.IncidentFilter{Cluster: "eu-1"}, false) {
		require.Empty(t, outline.Subjects)
		require.NotEmpty(t, described[index].Subjects)
		outline.Subjects, outline.Summary, outline.Description = described[index].Subjects, described[index].Summary, described[index].Description
		require.Equal(t, described[index], outline)
	}
}

func TestPublisherRunsBetweenTheIncidentsOfAList(t *testing.T) {
	s := startServerWithIncidents(t, 2)
	var alertCounts []int
	for listed := range s.handler.options.Incidents.Iterate(api.IncidentFilter{Cluster: "eu-0"}, false) {
		if alertCounts = append(alertCounts, listed.AlertCount); len(alertCounts) == 1 {
			s.checkActions(t, `{"cluster":"eu-0","version":5,"actor":"actor-1","bind":{"pod":"q1","namespace":"n","node":"node-1","requests":{"cpu":2}}}
{"cluster":"eu-0","version":6,"actor":"actor-2","bind":{"pod":"q2","namespace":"n","node":"node-2","requests":{"cpu":2}}}`)
		}
	}
	require.Equal(t, []int{1, 2}, alertCounts)
}

func TestSlowReadersOfLargeDocumentsShareABudget(t *testing.T) {
	s := &Server{querySlots: semaphore.NewWeighted(maxConcurrentQueries)}
	var readers sync.WaitGroup
	ctx, endWrites := context.WithCancel(t.Context())
	writeErrors := make(chan error, 2)
	document := make([]byte, maxSlowReaderBytes/2+1)
	handle := s.limitConcurrency(func(w http.ResponseWriter, _ *http.Request) error {
		_, _ = w.Write(document)
		_, err := w.Write(nil)
		return err
	})
	for index := range cap(writeErrors) {
		response := observedResponse{deadlineRecorder{httptest.NewRecorder()}, func([]byte) { <-ctx.Done() }}
		readers.Go(func() { writeErrors <- handle(response, httptest.NewRequest(http.MethodGet, "/", nil)) })
		require.Eventually(t, func() bool { return s.slowReaderCount.Load() > int64(index) }, waitTimeout, pollInterval)
	}
	endWrites()
	readers.Wait()
	require.ElementsMatch(t, []error{nil, errTooManySlowReaders}, []error{<-writeErrors, <-writeErrors})
	require.Zero(t, s.slowReaderBytes.Load())
}

func TestHolderListIsWrittenInParts(t *testing.T) {
	list := api.HolderList{Cluster: `"holders":[]`, Version: 3, Time: time.Unix(1, 0).UTC(), Holders: []api.Holding{}}
	for _, count := range []int{0, 1, 5000} {
		for index := len(list.Holders); index < count; index++ {
			list.Holders = append(list.Holders, api.Holding{Pod: fmt.Sprint("pod-", index), Namespace: "<web>"})
		}
		var body bytes.Buffer
		require.NoError(t, new(Server).writeHolders(observedResponse{deadlineRecorder{httptest.NewRecorder()}, func(data []byte) {
			require.LessOrEqual(t, len(data), feedWriteBytes)
			body.Write(data)
		}}, httptest.NewRequest(http.MethodGet, "/", nil), list))
		expected, err := json.Marshal(list)
		require.NoError(t, err)
		require.Equal(t, string(expected)+"\n", body.String())
	}
}

func TestNamesOfOtherLengthsAreNotCompared(t *testing.T) {
	require.True(t, isSimilarName("nöde-1", "node-12"))
	require.False(t, isSimilarName("node-1", "rack-1"))
	long := strings.Repeat("x", 15_000)
	require.Zero(t, testing.AllocsPerRun(1, func() { isSimilarName("node-1", long) }), "the edit distance copies the long name")
}
