package server

import (
	"context"
	"errors"
	"math"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// admitClusters is Ownership.CheckClusters after the new clusters have been assigned.
func (s *Server) admitClusters(ctx context.Context, clusters []string) (*cellmap.Index, error) {
	index, err := s.options.Ownership.CheckClusters(clusters)
	if !errors.Is(err, fleet.ErrUnassigned) {
		return index, err
	}
	if err := s.assignments.AssignClusters(ctx, clusters); err != nil {
		return nil, err
	}
	return s.options.Ownership.CheckClusters(clusters)
}

func (s *Server) putCell(w http.ResponseWriter, r *http.Request) error {
	var change api.CellChange
	if err := readJSON(w, r, &change); err != nil {
		return err
	}
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	ctx, name := r.Context(), r.PathValue("name")
	// The certificate of a node on a new host counts as a token only after this change, even in that node's own cell.
	// So does that of a new directory in a cell that has yet to join.
	if _, isListed := s.options.Ownership.Index().FindCell(name); isListed && (len(change.Servers) > 0 || change.ReplacesDirectory != "") {
		ctx = client.WithToken(ctx, getBearerSecret(r))
	}
	return writeEmptyReply(w, s.mover.ChangeCell(ctx, name, change, expectedRevision))
}

func (s *Server) postPin(w http.ResponseWriter, r *http.Request) error {
	var pin api.Pin
	if err := readJSON(w, r, &pin); err != nil {
		return err
	}
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	return writeEmptyReply(w, s.mover.SetPin(r.Context(), pin, expectedRevision))
}

func (s *Server) putBalancing(w http.ResponseWriter, r *http.Request) error {
	var balancing api.Balancing
	if err := readJSON(w, r, &balancing); err != nil {
		return err
	}
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	return writeEmptyReply(w, s.mover.SetBalancing(r.Context(), balancing, expectedRevision))
}

func (s *Server) getPlan(w http.ResponseWriter, r *http.Request) error {
	plan, err := s.mover.GetPlan(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, plan)
}

func (s *Server) getArchivedAlerts(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	filter, after := p.getAlertFilter(), uint64(p.getInteger("after", 0, 0, math.MaxInt64))
	if err := p.check(); err != nil {
		return err
	}
	store, err := s.confirmRead(r.Context())
	if err != nil {
		return err
	}
	name, index := r.PathValue("name"), s.options.Ownership.Index()
	if cell, _ := index.FindCell(name); cell.State != api.CellRemoved || index.CellMap().Directory != s.options.Ownership.Cell() {
		return newHTTPError(http.StatusNotFound, "this cell does not have the alerts of a removed cell %.100q", name)
	}
	if s.options.Ownership.AwaitsArchive(store, name) {
		return newHTTPError(http.StatusServiceUnavailable, "the directory's cell is new or restored, and has yet to recover the alerts of the removed cell %s", name)
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return store.ScanArchive(name, after, filter, func(line []byte) error {
			selected, err := selectAlertLine(getScope(r.Context()), &filter, line)
			if selected == nil {
				return err
			}
			return stream.writeLines(selected)
		})
	})
}

func (s *Server) getDirectory(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	digest, err := fleet.ParseDigest(p.getString("digest"))
	if err := errors.Join(err, p.check()); err != nil {
		return err
	}
	report, err := s.mover.GetReport(r.Context(), digest)
	if err != nil {
		return err
	}
	return writeJSON(w, report)
}

func (s *Server) postDirectory(w http.ResponseWriter, r *http.Request) error {
	var update fleet.Update
	if err := readLimitedJSON(w, r, control.MaxCommandBytes, &update); err != nil {
		return err
	}
	return writeEmptyReply(w, s.mover.AcceptUpdate(r.Context(), update))
}

func (s *Server) postDirectorySync(w http.ResponseWriter, r *http.Request) error {
	return writeEmptyReply(w, s.mover.SyncDirectory(r.Context()))
}

func (s *Server) getLoad(w http.ResponseWriter, r *http.Request) error {
	load, err := s.mover.GetLoad(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, load)
}

func (s *Server) getRemovedCell(w http.ResponseWriter, r *http.Request) error {
	return s.streamLines(w, r, func(stream *lineStream) error {
		return s.mover.Export(r.Context(), fleet.ExportRequest{Cluster: r.PathValue("name"), Resource: fleet.ResourceRemovedCell}, streamWriter{stream})
	})
}
