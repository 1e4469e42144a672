package server

import (
	"context"
	"io"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/export"
)

// Operations is the part of *node.Node that administrators use.
type Operations interface {
	AddMember(ctx context.Context, name, address string) error
	RemoveMember(ctx context.Context, name string) error
	ForceRecovery(ctx context.Context) error
	WriteBackup(ctx context.Context, output io.Writer) error
	WriteExport(ctx context.Context, window export.Window, output io.Writer) error
}

func (s *Server) putMember(w http.ResponseWriter, r *http.Request) error {
	var request api.AddMemberRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	return writeEmptyReply(w, s.node.AddMember(r.Context(), r.PathValue("name"), request.Address))
}

func (s *Server) deleteMember(w http.ResponseWriter, r *http.Request) error {
	return writeEmptyReply(w, s.node.RemoveMember(r.Context(), r.PathValue("name")))
}

func (s *Server) postForcedRecovery(w http.ResponseWriter, r *http.Request) error {
	return writeEmptyReply(w, s.node.ForceRecovery(r.Context()))
}

func (s *Server) getBackup(w http.ResponseWriter, r *http.Request) error {
	return s.streamLines(w, r, func(stream *lineStream) error {
		w.Header().Set("Content-Type", "application/x-tar")
		return s.node.WriteBackup(r.Context(), streamWriter{stream})
	})
}

func (s *Server) getExport(w http.ResponseWriter, r *http.Request) error {
	query, err := s.readRangeQuery(r, "cluster")
	if err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return s.node.WriteExport(r.Context(), export.Window{Cluster: query.cluster, From: query.from, To: query.to}, streamWriter{stream})
	})
}
