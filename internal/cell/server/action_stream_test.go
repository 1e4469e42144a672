package server

import (
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

func encodeUnbind(cluster string, version int64) []byte {
	return action.AppendBinary(nil, &action.Action{Cluster: cluster, Version: version, PrevVersion: version - 1, Body: &action.Unbind{Pod: "p"}})
}

func (s *testServer) openActionStream(t *testing.T, token string) io.ReadWriteCloser {
	request, err := http.NewRequest(http.MethodGet, s.URL+actionstream.Path, nil)
	require.NoError(t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {actionstream.Protocol}, "Authorization": {"Bearer " + token}}
	response, err := s.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	require.Equal(t, http.StatusSwitchingProtocols, response.StatusCode)
	return response.Body.(io.ReadWriteCloser)
}

func writeBatchFrame(t *testing.T, stream io.Writer, id uint32, leaseHolder string, body []byte) {
	header := actionstream.Header{ID: id, Code: uint16(len(leaseHolder)), PayloadBytes: uint32(len(leaseHolder) + len(body))}
	_, err := stream.Write(append(append(actionstream.AppendHeader(nil, header), leaseHolder...), body...))
	require.NoError(t, err)
}

func requireReplyFrame(t *testing.T, stream io.Reader, expectedID uint32, expectedCode int, expectedText string) {
	t.Helper()
	header, err := actionstream.ReadHeader(stream)
	require.NoError(t, err)
	payload, err := io.ReadAll(io.LimitReader(stream, int64(header.PayloadBytes)))
	require.NoError(t, err)
	require.Equal(t, expectedID, header.ID)
	requireReply(t, reply{code: int(header.Code), body: string(payload)}, expectedCode, expectedText)
}

func TestStreamRefusesBadBatchesAndGoesOn(t *testing.T) {
	s := startServer(t, Options{})
	stream := s.openActionStream(t, "")
	writeBatchFrame(t, stream, 1, "", encodeUnbind("EU 1", 1))
	requireReplyFrame(t, stream, 1, http.StatusBadRequest, `"line":1`)
	writeBatchFrame(t, stream, 2, "standby", encodeUnbind("eu-1", 1))
	requireReplyFrame(t, stream, 2, http.StatusServiceUnavailable, "does not hold the lease")
	_, err := stream.Write(append(actionstream.AppendHeader(nil, actionstream.Header{ID: 3, Code: 2, PayloadBytes: 1}), 0))
	require.NoError(t, err)
	requireReplyFrame(t, stream, 3, http.StatusBadRequest, "a holder within the frame")
	writeBatchFrame(t, stream, 4, "", encodeUnbind("eu-1", 1))
	requireReplyFrame(t, stream, 4, http.StatusOK, "")

	_, err = stream.Write(actionstream.AppendHeader(nil, actionstream.Header{ID: 5, PayloadBytes: actionstream.MaxPayloadBytes + 1}))
	require.NoError(t, err)
	requireReplyFrame(t, stream, 5, http.StatusRequestEntityTooLarge, "above the limit of 65536")
	_, err = actionstream.ReadHeader(stream)
	require.ErrorIs(t, err, io.EOF)
	require.Zero(t, s.handler.bodyBudget.usedBytes.Load())
}

func TestStreamAcknowledgesOnlyAfterTheCommitAndInAnyOrder(t *testing.T) {
	s := startServer(t, Options{})
	stream, started, release := s.openActionStream(t, ""), make(chan struct{}), make(chan struct{})
	s.node.setInterceptor(func(method string, call func() error) error {
		if method == "Submit" {
			close(started)
			<-release
		}
		return call()
	})
	writeBatchFrame(t, stream, 1, "", encodeUnbind("eu-1", 1))
	<-started
	s.node.setInterceptor(nil)
	writeBatchFrame(t, stream, 2, "", encodeUnbind("eu-2", 1))
	requireReplyFrame(t, stream, 2, http.StatusOK, "")
	close(release)
	requireReplyFrame(t, stream, 1, http.StatusOK, "")
}

func TestLeadershipRequestIsAnsweredOnceTheNodeLeads(t *testing.T) {
	s := startServer(t, Options{})
	stream, elected := s.openActionStream(t, ""), make(chan struct{})
	s.node.setInterceptor(func(method string, call func() error) error {
		if method == "WaitForControlLeadership" {
			<-elected
		}
		return call()
	})
	requestLeadership := func(stream io.Writer, id uint32) {
		_, err := stream.Write(actionstream.AppendHeader(nil, actionstream.Header{ID: id, Flags: actionstream.FlagLeader}))
		require.NoError(t, err)
	}
	requestLeadership(stream, 1)
	writeBatchFrame(t, stream, 2, "", encodeUnbind("eu-1", 1))
	requireReplyFrame(t, stream, 2, http.StatusOK, "")

	second := s.openActionStream(t, "")
	requestLeadership(second, 1)
	requestLeadership(second, 2)
	requireReplyFrame(t, second, 2, http.StatusBadRequest, "unanswered leadership request")
	close(elected)
	requireReplyFrame(t, stream, 1, http.StatusOK, "")
}

func TestPanicInABatchEndsOnlyItsStream(t *testing.T) {
	s := startServer(t, Options{})
	s.node.setInterceptor(func(string, func() error) error { panic("test") })
	stream := s.openActionStream(t, "")
	writeBatchFrame(t, stream, 1, "", encodeUnbind("eu-1", 1))
	_, err := actionstream.ReadHeader(stream)
	require.ErrorIs(t, err, io.EOF)
	require.Zero(t, s.handler.bodyBudget.usedBytes.Load())
}

// switchToStream sends version 1 of cluster until the client has a stream.
func (s *testServer) switchToStream(t *testing.T, sender *client.Client, cluster string) {
	streamedCount := s.handler.requestCounter.WithLabelValues("GET "+actionstream.Path, "200")
	initialCount := testutil.ToFloat64(streamedCount)
	require.Eventually(t, func() bool {
		return sender.SendBatch(t.Context(), client.Batch{Body: encodeUnbind(cluster, 1)}) == nil && testutil.ToFloat64(streamedCount) > initialCount
	}, waitTimeout, pollInterval)
}

func TestClientStreamsToTheLeaderAndGetsEveryVerdictAndRefusal(t *testing.T) {
	s := startServer(t, Options{})
	defer s.client.Close()
	s.switchToStream(t, s.client, "eu-1")
	postCount := s.handler.requestCounter.WithLabelValues("POST /v1/actions", "200")
	initialPostCount := testutil.ToFloat64(postCount)
	var senders sync.WaitGroup
	for version := int64(2); version <= 1000; version++ {
		senders.Go(func() {
			if err := s.client.SendBatch(t.Context(), client.Batch{Body: encodeUnbind("eu-1", version)}); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	require.Equal(t, initialPostCount, testutil.ToFloat64(postCount))
	require.NoError(t, s.node.SyncVerdicts(t.Context()))
	verdicts, err := s.client.Verdicts(t.Context(), "eu-1", 1, 1000)
	require.NoError(t, err)
	require.Len(t, verdicts, 1000)
	require.Equal(t, http.StatusBadRequest, client.GetStatusCode(s.client.SendBatch(t.Context(), client.Batch{Body: encodeUnbind("EU 1", 1)})))
}
