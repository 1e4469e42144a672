package server

import (
	"context"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// requireCellMap wraps a handler that calls other cells with the node's own credentials.
func (s *Server) requireCellMap(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if s.options.Ownership.Cell() == "" {
			return newHTTPError(http.StatusNotFound, "the node runs without --cell-map, so there is no fleet")
		}
		return handle(w, r)
	}
}

// readFleet wraps a handler that reads from other cells. It calls them with the requester's token, so it shows nothing that
// they would not. Its limit does not count the calls between cells, which readers could otherwise keep out.
func (s *Server) readFleet(handle handler) handler {
	return limitRequestCount(&s.fleetRequestCount, maxFleetRequests, "requests that call other cells",
		s.requireCellMap(func(w http.ResponseWriter, r *http.Request) error {
			r = r.WithContext(client.WithToken(r.Context(), getBearerSecret(r)))
			if err := s.checkCellMap(r.Context()); err != nil {
				return err
			}
			return handle(w, r)
		}))
}

// checkCellMap fails if the node may not know every cell, unless the answer would name its own cell as unavailable.
func (s *Server) checkCellMap(ctx context.Context) error {
	if _, err := s.node.Verdicts(); err != nil {
		return err
	}
	if !s.node.Ready() && s.fleetView.IsCellCurrent(ctx) {
		return newHTTPError(http.StatusServiceUnavailable, "the node is not ready, so its cell map may lack a cell: ask another node")
	}
	return s.fleetView.CheckListedCells(ctx)
}

func (s *Server) getCellMap(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	cluster := p.getCluster()
	if err := p.check(); err != nil {
		return err
	}
	// A node that is cut off from its peers would otherwise name a former owner.
	if s.options.Ownership.Cell() != "" {
		if err := s.controlBarrier.wait(r.Context(), s.node.ConfirmRead); err != nil {
			return err
		}
	}
	index := s.options.Ownership.Index()
	if err := s.options.Ownership.CheckCellMap(index); err != nil {
		return err
	}
	if cluster != "" {
		index = index.SelectMoves(cluster)
	}
	cellMap := *index.CellMap()
	if cellMap.Cells == nil {
		cellMap.Cells = []api.Cell{}
	}
	return writeJSON(w, cellMap)
}

func (s *Server) getFleetStatus(w http.ResponseWriter, r *http.Request) error {
	return writeJSON(w, s.fleetView.GetStatus(r.Context()))
}

func (s *Server) getFleetAlerts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	request := p.getFeedRequest(r)
	cursor, err := fleet.ParseCursor(p.getString("cursor"))
	if err != nil {
		return err
	}
	if err := p.check(); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		writeAlerts := func(ctx context.Context) error {
			return s.fleetView.ReadAlerts(ctx, cursor, request.query, request.follow, func(line *api.FleetAlert) error {
				if line.Cell == "" && !hasFeedPositions(r) {
					return nil
				}
				if err := stream.writeDocument(line); err != nil || !request.follow {
					return err
				}
				return stream.flush()
			})
		}
		if !request.follow {
			return writeAlerts(r.Context())
		}
		if err := s.sendKeepAlive(stream); err != nil {
			return err
		}
		return s.runWithKeepAlives(r.Context(), stream, request.keepAliveInterval, writeAlerts)
	})
}

func (s *Server) getFleetAlert(w http.ResponseWriter, r *http.Request) error {
	if _, _, err := readActionID(r); err != nil {
		return err
	}
	alert, err := s.fleetView.FindAlert(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return writeJSON(w, alert)
}
