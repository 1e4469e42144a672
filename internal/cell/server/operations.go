package server

import (
	"context"
	"io"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// Operations is the part of *node.Node that administrators use.
type Operations interface {
	AddMember(ctx context.Context, name, address string, expectedVersion uint64) error
	RemoveMember(ctx context.Context, name string, expectedVersion uint64) error
	ForceRecovery(ctx context.Context, expectedRevision uint64) error
	Config() *config.Config
	GetRevisedConfig() (*config.Config, uint64)
	ApplyConfig(ctx context.Context, settings *config.Config, expectedRevision uint64) error
	DescribeCluster(ctx context.Context, name string) (api.Cluster, error)
	DeleteCluster(ctx context.Context, name string, generation uint64) error
	WriteBackup(ctx context.Context, output io.Writer) error
	WriteState(ctx context.Context, name string, output io.Writer) error
	WriteExport(ctx context.Context, window export.Window, output io.Writer) error
	ListHolders(ctx context.Context, query api.HolderQuery) (api.HolderList, error)
	MeasureUsage(ctx context.Context, query api.UsageQuery) (api.UsageReport, error)
	BuildReport(ctx context.Context, query api.ReportQuery) (api.Report, error)
	ReplayTimeline(ctx context.Context, query intervals.TimelineQuery) (intervals.Timeline, error)
}

func (s *Server) putMember(w http.ResponseWriter, r *http.Request) error {
	var request api.AddMemberRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	return writeEmptyReply(w, changeMembership(r, func(expectedVersion uint64) error {
		return s.node.AddMember(r.Context(), r.PathValue("name"), request.Address, expectedVersion)
	}))
}

func (s *Server) deleteMember(w http.ResponseWriter, r *http.Request) error {
	return writeEmptyReply(w, changeMembership(r, func(expectedVersion uint64) error {
		if prepare := s.options.PrepareRemoval; prepare != nil {
			if err := node.WaitForCallback(r.Context(), func(done func(error)) { prepare(r.PathValue("name"), func() { done(nil) }) }); err != nil {
				return err
			}
		}
		return s.node.RemoveMember(r.Context(), r.PathValue("name"), expectedVersion)
	}))
}

// changeMembership passes change the parameter version.
func changeMembership(r *http.Request, change func(expectedVersion uint64) error) error {
	p := readParameters(r)
	expectedVersion := p.getRevision("version")
	if err := p.check(); err != nil {
		return err
	}
	return explainDefaultRevision(r, change(expectedVersion), "version", "membership_version in GET /v1/status")
}

func (s *Server) postForcedRecovery(w http.ResponseWriter, r *http.Request) error {
	expectedRevision, err := readRevision(r)
	if err != nil {
		return err
	}
	s.logChange(r)
	return writeEmptyReply(w, s.node.ForceRecovery(r.Context(), expectedRevision))
}

func (s *Server) getBackup(w http.ResponseWriter, r *http.Request) error {
	// A cell that is restored from a backup without the key could not stop this one.
	if err := s.mover.SyncGrant(r.Context()); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		w.Header().Set("Content-Type", "application/x-tar")
		return s.node.WriteBackup(r.Context(), streamWriter{stream})
	})
}

func (s *Server) getExport(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("cluster")
	window := export.Window{Cluster: p.getCluster()}
	window.From, window.To = p.getVersionRange()
	ownedCluster := window.Cluster
	if p.getBool("former_owner") {
		ownedCluster = ""
	}
	err := s.readCluster(r, p, ownedCluster, nil, func() error {
		_, err := s.node.Verdicts()
		return err
	})
	if err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return s.node.WriteExport(r.Context(), window, streamWriter{stream})
	})
}
