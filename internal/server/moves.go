package server

import (
	"math"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/incident"
)

func (s *Server) postMove(w http.ResponseWriter, r *http.Request) error {
	var request api.MoveRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	move, err := s.mover.MoveCluster(r.Context(), request)
	if err != nil {
		return err
	}
	return writeJSON(w, move)
}

func (s *Server) putMove(w http.ResponseWriter, r *http.Request) error {
	var move api.Move
	if err := readJSON(w, r, &move); err != nil {
		return err
	}
	return writeEmptyReply(w, s.mover.AcceptMove(r.Context(), r.PathValue("cluster"), move))
}

func (s *Server) getMoveState(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("generation")
	generation := p.getInteger("generation", 0, 1, math.MaxInt64)
	if err := p.check(); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		w.Header().Set("Content-Type", "application/octet-stream")
		return s.mover.ExportCluster(r.Context(), r.PathValue("cluster"), uint64(generation), streamWriter{stream})
	})
}

func (s *Server) postMoveIncidents(w http.ResponseWriter, r *http.Request) error {
	var request incident.HandoverRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	request.Cluster = r.PathValue("cluster")
	handover, err := s.mover.HandOverIncidents(r.Context(), request)
	if err != nil {
		return err
	}
	return writeJSON(w, handover)
}
