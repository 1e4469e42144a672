package server

import (
	"encoding/json"
	"math"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func (s *Server) postMove(w http.ResponseWriter, r *http.Request) error {
	var request api.MoveRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	move, err := s.mover.MoveCluster(r.Context(), request, expectedRevision)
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

func (s *Server) deleteMove(w http.ResponseWriter, r *http.Request) error {
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	move, err := s.mover.CancelMove(r.Context(), r.PathValue("cluster"), expectedRevision)
	if err != nil {
		return err
	}
	return writeJSON(w, move)
}

func (s *Server) putMoveHistory(w http.ResponseWriter, r *http.Request) error {
	var request fleet.HistoryRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	return writeEmptyReply(w, s.mover.CopyHistory(r.Context(), r.PathValue("cluster"), request))
}

func (s *Server) getMoveHistory(w http.ResponseWriter, r *http.Request) error {
	return s.streamTransfer(w, r, fleet.ResourceHistory)
}

func (s *Server) getMoveCluster(w http.ResponseWriter, r *http.Request) error {
	state, err := s.mover.DescribeCluster(r.Context(), r.PathValue("cluster"))
	if err != nil {
		return err
	}
	return writeJSON(w, state)
}

func (s *Server) getMoveState(w http.ResponseWriter, r *http.Request) error {
	return s.streamTransfer(w, r, fleet.ResourceState)
}

func (s *Server) getMoveAlerts(w http.ResponseWriter, r *http.Request) error {
	return s.streamTransfer(w, r, fleet.ResourceAlerts)
}

func (s *Server) getMoveLease(w http.ResponseWriter, r *http.Request) error {
	return s.streamTransfer(w, r, fleet.ResourceLease)
}

func (s *Server) getMoveVerdicts(w http.ResponseWriter, r *http.Request) error {
	return s.streamTransfer(w, r, fleet.ResourceVerdicts)
}

func (s *Server) streamTransfer(w http.ResponseWriter, r *http.Request, resource fleet.Resource) error {
	p := readParameters(r)
	p.require("generation")
	request := fleet.ExportRequest{Cluster: r.PathValue("cluster"), Generation: uint64(p.getInteger("generation", 0, 1, math.MaxInt64)), Resource: resource}
	if resource == fleet.ResourceAlerts {
		p.require("raised_in")
		request.RaisedIn = p.getString("raised_in")
	}
	if resource == fleet.ResourceHistory || resource == fleet.ResourceVerdicts {
		if copied := p.getString("copied"); copied != "" && json.Unmarshal([]byte(copied), &request.Copied) != nil {
			p.reject("parameter copied is %.100q: expected a JSON object", copied)
		}
	}
	if err := p.check(); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		w.Header().Set("Content-Type", "application/octet-stream")
		return s.mover.Export(r.Context(), request, streamWriter{stream})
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
