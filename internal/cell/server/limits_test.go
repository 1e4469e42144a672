package server

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestStalledReadersLeaveTheQuerySlots(t *testing.T) {
	const stalledCount = maxConcurrentQueries + 6
	s := &Server{querySlots: semaphore.NewWeighted(maxConcurrentQueries)}
	handle := s.limitConcurrency(func(w http.ResponseWriter, r *http.Request) (err error) {
		for chunk := make([]byte, 64<<10); err == nil && r.URL.Path == "/endless"; {
			_, err = w.Write(chunk)
		}
		return nil
	})
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			w.WriteHeader(findStatusCode(err))
		}
	}))
	defer endpoint.Close()
	var connections []net.Conn
	for range stalledCount {
		connection, err := net.Dial("tcp", endpoint.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		connections = append(connections, connection)
		_, err = io.WriteString(connection, "GET /endless HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return s.slowReaderCount.Load() == stalledCount }, waitTimeout, pollInterval)
	response, err := http.Get(endpoint.URL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	require.Eventually(t, func() bool {
		return s.slowReaderCount.Load() == 0 && s.querySlots.TryAcquire(maxConcurrentQueries)
	}, waitTimeout, pollInterval)
}

func TestResetDuringARefusedBodyCausesNoPanic(t *testing.T) {
	var errorLog strings.Builder
	endpoint := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		new(Server).writeError(w, r, errBuffersFull)
	}))
	endpoint.Config.ErrorLog = log.New(&errorLog, "", 0)
	endpoint.Start()
	for range 200 {
		connection, err := net.Dial("tcp", endpoint.Listener.Addr().String())
		require.NoError(t, err)
		_, err = fmt.Fprint(connection, "POST /v1/actions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\nstart")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.(*net.TCPConn).SetLinger(0))
		require.NoError(t, connection.Close())
	}
	endpoint.Close()
	require.Empty(t, errorLog.String())
}

func TestConnectionsGetTheDescriptorsThatStorageDoesNotNeed(t *testing.T) {
	for descriptorLimit, expected := range map[uint64]int{1024: 256, 4096: 1024, 8192: 4096, 20_000: 15_000, 1 << 20: 32_768, 1<<64 - 1: 32_768} {
		require.Equal(t, expected, computeConnectionLimit(descriptorLimit), descriptorLimit)
	}
}
