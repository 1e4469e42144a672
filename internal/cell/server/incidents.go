package server

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// maxCommentBytes bounds an operator's comment, and each name in a silence.
	maxCommentBytes    = 1024
	maxSilenceDuration = 30 * 24 * time.Hour
)

var silenceIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

func (s *Server) getIncidents(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	filter, includeResolved, allowStale := p.getIncidentFilter(), p.getBool("resolved"), p.getBool("allow_stale")
	ownedCluster := filter.Cluster
	if p.getBool("former_owner") {
		ownedCluster = ""
	}
	var annotate func(*api.Incident)
	err := s.readCluster(r, p, ownedCluster, s.selectConfirmation(allowStale), func() error {
		annotate = incident.NewAnnotator(new(s.reader.GetStatus()))
		return nil
	})
	if err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		for listed := range s.options.Incidents.Iterate(filter, includeResolved) {
			annotate(&listed)
			if err := stream.writeDocument(&listed); err != nil {
				return err
			}
		}
		// The incidents of a cluster that has left meanwhile are absent.
		if ownedCluster != "" {
			return s.options.Ownership.CheckRead(ownedCluster)
		}
		return nil
	})
}

// listIncidents returns only outlines, unless needsText is set or the scope of ctx selects by subjects.
func (s *Server) listIncidents(ctx context.Context, status *api.Status, filter api.IncidentFilter, includeResolved, needsText bool) []api.Incident {
	if !needsText && !getScope(ctx).HasTenants() {
		outlines := s.options.Incidents.ListOutlines(filter, includeResolved)
		incident.AnnotateIncidents(outlines, status)
		return getScope(ctx).SelectIncidents(outlines)
	}
	var incidents []api.Incident
	annotate := incident.NewAnnotator(status)
	for listed := range s.options.Incidents.Iterate(filter, includeResolved) {
		annotate(&listed)
		if selected, isVisible := getScope(ctx).SelectIncident(listed); isVisible {
			incidents = append(incidents, selected)
		}
	}
	return incidents
}

func (s *Server) annotateIncident(found api.Incident) api.Incident {
	incidents := []api.Incident{found}
	incident.AnnotateIncidents(incidents, new(s.reader.GetStatus()))
	return incidents[0]
}

func (s *Server) getIncident(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.confirmRead(r.Context()); err != nil {
		return err
	}
	found, err := s.findIncident(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return writeJSON(w, found)
}

// findIncident redirects to the cell that continues an incident. None continues a group.
func (s *Server) findIncident(ctx context.Context, id string) (api.Incident, error) {
	found, isKnown := s.options.Incidents.Find(id)
	if isKnown {
		found, isKnown = getScope(ctx).SelectIncident(found)
	}
	if isKnown && (found.Resolution != api.ResolutionMoved || len(found.Clusters) > 0) {
		return s.annotateIncident(found), nil
	}
	if cluster, _, _ := strings.Cut(id, ":"); action.ValidateCluster(cluster) == nil {
		if err := s.options.Ownership.CheckRead(cluster); err != nil {
			return found, err
		}
	}
	if !isKnown {
		return found, newHTTPError(http.StatusNotFound, "the cell has no open or recently resolved incident %.200q", id)
	}
	return found, nil
}

// beginOperation returns an operator's write, once this node has proof that it is up to date.
func (s *Server) beginOperation(r *http.Request, comment string) (incident.Write, error) {
	if len(comment) > maxCommentBytes {
		return incident.Write{}, newHTTPError(http.StatusBadRequest, "comment has %d bytes, and the limit is %d", len(comment), maxCommentBytes)
	}
	expectedRevision, err := readRevision(r)
	if err != nil {
		return incident.Write{}, err
	}
	_, err = s.confirmRead(r.Context())
	write := incident.Write{ExpectedRevision: expectedRevision, Note: api.OperatorNote{By: getAuthor(r), At: s.node.GetCellTime().UTC(), Comment: comment}}
	return write, err
}

func (s *Server) postAcknowledgement(w http.ResponseWriter, r *http.Request) error {
	return s.changeIncident(w, r, func(id string, write incident.Write) error {
		return s.options.Incidents.Acknowledge(r.Context(), s.node, id, write)
	})
}

func (s *Server) postClosure(w http.ResponseWriter, r *http.Request) error {
	return s.changeIncident(w, r, func(id string, write incident.Write) error {
		write.Clusters = s.reader.GetStatus().Clusters
		return s.options.Incidents.Close(r.Context(), s.node, id, write)
	})
}

func (s *Server) changeIncident(w http.ResponseWriter, r *http.Request, change func(id string, write incident.Write) error) error {
	var request api.IncidentChange
	if r.ContentLength != 0 {
		if err := readJSON(w, r, &request); err != nil {
			return err
		}
	}
	write, err := s.beginOperation(r, request.Comment)
	if err != nil {
		return err
	}
	found, err := s.findIncident(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	if err := change(found.ID, write); err != nil {
		return err
	}
	changed, _ := s.options.Incidents.Find(found.ID)
	return writeJSON(w, s.annotateIncident(changed))
}

func (s *Server) getSilences(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	includeEnded := p.getBool("ended")
	if err := p.check(); err != nil {
		return err
	}
	if _, err := s.confirmRead(r.Context()); err != nil {
		return err
	}
	return writeDocuments(s, w, r, s.listSilences(includeEnded))
}

func (s *Server) listSilences(includeEnded bool) []api.Silence {
	now := s.node.GetCellTime()
	return slices.DeleteFunc(s.options.Incidents.ListSilences(), func(silence api.Silence) bool { return !includeEnded && !silence.End.After(now) })
}

func (s *Server) putSilence(w http.ResponseWriter, r *http.Request) error {
	var request api.SilenceRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	id := r.PathValue("id")
	duration, err := validateSilence(id, &request, s.node.Config())
	if err != nil {
		return err
	}
	if request.Cluster != "" {
		// Only a move takes silences along, so an expected cluster gets its owner first. Any other name can be mistyped,
		// and its record would page after a failover.
		if slices.Contains(s.node.Config().ExpectedClusters, request.Cluster) && s.options.Ownership.CanAssign(request.Cluster) {
			if err := s.assignments.AssignClusters(r.Context(), []string{request.Cluster}); err != nil {
				return err
			}
		}
		if err := s.options.Ownership.CheckRead(request.Cluster); err != nil {
			return err
		}
	}
	write, err := s.beginOperation(r, request.Comment)
	if err != nil {
		return err
	}
	silence := api.Silence{ID: id, IncidentFilter: request.IncidentFilter, End: write.Note.At.Add(duration), Created: write.Note}
	if err := s.options.Incidents.AddSilence(r.Context(), s.node, silence, write.ExpectedRevision); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
	defer cancel()
	return s.writeSilence(w, id, s.describeUnknownNames(ctx, new(s.reader.GetStatus()), request.IncidentFilter))
}

func validateSilence(id string, request *api.SilenceRequest, settings *config.Config) (time.Duration, error) {
	duration, durationErr := model.ParseDuration(request.Duration)
	name, _ := action.SplitEpoch(request.Cluster)
	ruleNames := listAllRules()
	for _, own := range settings.OwnRules {
		ruleNames = append(ruleNames, own.Name)
	}
	switch {
	case !silenceIDPattern.MatchString(id):
		return 0, newHTTPError(http.StatusBadRequest, "silence ID %.100q is not 1 to 64 letters, digits, hyphens or underscores", id)
	case request.IncidentFilter == api.IncidentFilter{}:
		return 0, newHTTPError(http.StatusBadRequest, "a silence needs at least one of cluster, tenant, node and rule")
	case request.Cluster != "" && (name != request.Cluster || action.ValidateCluster(name) != nil):
		return 0, newHTTPError(http.StatusBadRequest, "cluster is %.100q: expected a cluster's name without an epoch", request.Cluster)
	case max(len(request.Tenant), len(request.Node)) > maxCommentBytes:
		return 0, newHTTPError(http.StatusBadRequest, "tenant and node may have at most %d bytes", maxCommentBytes)
	case request.Rule != "" && !slices.Contains(ruleNames, request.Rule):
		return 0, newHTTPError(http.StatusBadRequest, "rule is %.100q: expected one of %s", request.Rule, display.JoinRules(ruleNames))
	case durationErr != nil || duration <= 0 || time.Duration(duration) > maxSilenceDuration:
		return 0, newHTTPError(http.StatusBadRequest, "duration is %.100q: expected one such as 90m, up to %s", request.Duration, model.Duration(maxSilenceDuration))
	case strings.TrimSpace(request.Comment) == "":
		return 0, newHTTPError(http.StatusBadRequest, "comment must say why the silence is needed")
	}
	return time.Duration(duration), nil
}

func (s *Server) deleteSilence(w http.ResponseWriter, r *http.Request) error {
	id := r.PathValue("id")
	if !silenceIDPattern.MatchString(id) {
		return newHTTPError(http.StatusNotFound, "the cell has no silence %.100q", id)
	}
	write, err := s.beginOperation(r, "")
	if err != nil {
		return err
	}
	if err := s.options.Incidents.ExpireSilence(r.Context(), s.node, id, write); err != nil {
		return err
	}
	return s.writeSilence(w, id, "")
}

func (s *Server) writeSilence(w http.ResponseWriter, id, warning string) error {
	for _, silence := range s.options.Incidents.ListSilences() {
		if silence.ID == id {
			silence.Warning = warning
			return writeJSON(w, silence)
		}
	}
	return newHTTPError(http.StatusNotFound, "the cell has no silence %q", id)
}
