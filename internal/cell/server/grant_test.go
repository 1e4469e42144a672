package server

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// startUnconfirmedCell returns the directory's cell after a loss of data, and the function that gives it a grant.
func startUnconfirmedCell(t *testing.T) (s *testServer, confirmCell func()) {
	cells := startCells(t, 2)
	s = cells[0]
	s.checkActions(t, formatOvercommit("eu-1", 1))
	version := useLowMemoryNodes(cells)
	version.Store(feature.Release030)
	require.NoError(t, s.handler.mover.SyncGrant(t.Context()))
	reconcileCells(t, cells...)
	options := s.handler.options
	options.Node, options.Registry = recoveredNode{lowMemoryNode{options.Node, version}}, nil
	s.handler.mover = New(options).mover
	require.Zero(t, options.Ownership.GetTerm())
	return s, func() {
		require.NoError(t, s.handler.mover.SyncDirectory(t.Context()))
		require.NotZero(t, options.Ownership.GetTerm())
	}
}

// waitForReservation returns once the server has started to read the body of a request or frame.
func (s *testServer) waitForReservation(t *testing.T) {
	require.Eventually(t, func() bool { return s.handler.bodyBudget.usedBytes.Load() > 0 }, waitTimeout, pollInterval)
}

// A client keeps a batch until it is archived only if the acknowledgement has a grant.
func TestBatchThatSpansTheGrantIsNotAcknowledgedWithoutIt(t *testing.T) {
	t.Run("request", func(t *testing.T) {
		s, confirmCell := startUnconfirmedCell(t)
		const line = `{"cluster":"eu-1","version":100,"unbind":{"pod":"p"}}` + "\n"
		reader, writer := io.Pipe()
		defer writer.Close()
		replies := make(chan reply, 1)
		go func() { replies <- s.sendRequest("POST /v1/actions", reader) }()
		_, err := io.WriteString(writer, strings.TrimSpace(line))
		require.NoError(t, err)
		s.waitForReservation(t)
		confirmCell()
		require.NoError(t, writer.Close())
		acknowledgement := <-replies
		requireReply(t, acknowledgement, http.StatusOK, "")
		require.Equal(t, s.handler.options.Ownership.GetGrantToken(), acknowledgement.header.Get(api.HeaderGrant))
	})
	t.Run("stream", func(t *testing.T) {
		s, confirmCell := startUnconfirmedCell(t)
		stream, payload := s.openActionStream(t, ""), encodeUnbind("eu-1", 100)
		_, err := stream.Write(actionstream.AppendHeader(nil, actionstream.Header{ID: 1, PayloadBytes: uint32(len(payload))}))
		require.NoError(t, err)
		s.waitForReservation(t)
		confirmCell()
		_, err = stream.Write(payload)
		require.NoError(t, err)
		requireReplyFrame(t, stream, 1, http.StatusServiceUnavailable, "new term")
		// The next frame ends the stream, because its upgrade had no grant.
		writeBatchFrame(t, stream, 2, "", payload)
		_, err = actionstream.ReadHeader(stream)
		require.Error(t, err)
	})
}
