package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
)

// findingCountTimeout bounds the count of a tenant's findings. It is below the timeout of a fleet's request for the status.
const findingCountTimeout = 500 * time.Millisecond

// The routes that a read token with a scope may use. Every other route refuses it. writeJSON and writeDocument apply the
// scope to every document, and withhold one of a type that package scope does not know. A route that writes stored lines
// or HTML must read through scanAlerts, scanFindings, listIncidents, findAlert, findIncident and selectStatus.
var (
	tenantRoutes = []string{
		"GET /v1/status", "GET /v1/alerts", "GET /v1/alerts/{id}", "GET /v1/findings", "GET /v1/holders", "GET /v1/resource-hours",
		"GET /v1/incidents", "GET /v1/incidents/{id}", "GET /v1/window", "GET /v1/report",
		"GET /v1/cells", "GET /v1/cells/{name}/alerts", "GET /v1/fleet/status", "GET /v1/fleet/alerts", "GET /v1/fleet/alerts/{id}",
		"GET /console/overview", "GET /console/incidents", "GET /console/incidents/{id}", "GET /console/findings",
		"GET /console/alerts", "GET /console/alerts/{id}",
	}
	// clusterRoutes are also open to a token that has clusters and no tenants.
	clusterRoutes = []string{"GET /v1/verdicts", "GET /v1/clusters/{name}"}
)

type scopeKey struct{}

// getScope returns the scope of a request's token, or nil if it may read everything that its role allows.
func getScope(ctx context.Context) *scope.Scope {
	found, _ := ctx.Value(scopeKey{}).(*scope.Scope)
	return found
}

// scopedWriter is the reply to a request with a scope.
type scopedWriter struct {
	http.ResponseWriter
	scope *scope.Scope
}

// Unwrap is for http.ResponseController.
func (w scopedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// selectDocument returns the part of document that may be written to w, and false if there is none.
func selectDocument(w http.ResponseWriter, document any) (any, bool) {
	switch typed := w.(type) {
	case scopedWriter:
		return typed.scope.SelectDocument(document)
	case interface{ Unwrap() http.ResponseWriter }: // limitConcurrency wraps a scopedWriter.
		return selectDocument(typed.Unwrap(), document)
	}
	return document, true
}

// applyScope refuses a request outside the scope of its token, and otherwise attaches that scope to both arguments.
func applyScope(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request, error) {
	token := getToken(r)
	if token == nil || !token.HasReadScope() {
		return w, r, nil
	}
	own := &scope.Scope{Tenants: token.Tenants, Clusters: token.Clusters}
	if err := checkScope(r, token, own); err != nil {
		return w, r, err
	}
	return scopedWriter{w, own}, r.WithContext(fleet.WithPartialStatus(context.WithValue(r.Context(), scopeKey{}, own))), nil
}

func checkScope(r *http.Request, token *security.Token, own *scope.Scope) error {
	if !slices.Contains(tenantRoutes, r.Pattern) && (own.HasTenants() || !slices.Contains(clusterRoutes, r.Pattern)) {
		return newHTTPError(http.StatusForbidden, "token %q is limited to some tenants or clusters, but this endpoint is not", token.Name)
	}
	values := r.URL.Query()
	if r.Pattern == "GET /v1/clusters/{name}" {
		values.Add("cluster", r.PathValue("name"))
	}
	for _, cluster := range values["cluster"] {
		if cluster != "" && !own.CoversCluster(cluster) {
			return newHTTPError(http.StatusForbidden, "token %q does not cover the requested cluster", token.Name)
		}
	}
	for _, tenant := range values["tenant"] {
		if tenant != "" && !own.CoversTenant(tenant) {
			return newHTTPError(http.StatusForbidden, "token %q does not cover the requested tenant", token.Name)
		}
	}
	if own.HasTenants() && values.Get("actor") != "" {
		return newHTTPError(http.StatusForbidden, "token %q is limited to some tenants, so it cannot read or filter by the actor", token.Name)
	}
	return nil
}

// selectStatus applies the scope of ctx to status, and counts only a tenant's own findings and incidents.
func (s *Server) selectStatus(ctx context.Context, status api.Status) api.Status {
	own := getScope(ctx)
	if status = own.SelectStatus(status); !own.HasTenants() {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, findingCountTimeout)
	defer cancel()
	incidentCounts := map[string]int{}
	for _, open := range own.SelectIncidents(s.options.Incidents.List(api.IncidentFilter{}, false)) {
		name, _ := action.SplitEpoch(open.Cluster)
		incidentCounts[name]++
	}
	for index := range status.Clusters {
		listed := &status.Clusters[index]
		name, _ := action.SplitEpoch(listed.Cluster)
		listed.OpenIncidentCount = min(listed.OpenIncidentCount, incidentCounts[name])
		if len(listed.Findings) == 0 {
			continue
		}
		if counts, err := s.countFindings(ctx, name, listed); err == nil {
			listed.Findings = counts
		} else {
			scope.WithholdFindingCounts(listed)
		}
	}
	return status
}

// countFindings counts the findings in the scope of ctx, for the rules that listed has a count of.
func (s *Server) countFindings(ctx context.Context, name string, listed *api.ClusterStatus) ([]api.FindingCount, error) {
	counts := make([]api.FindingCount, len(listed.Findings))
	for index, total := range listed.Findings {
		counts[index] = api.FindingCount{Rule: total.Rule, Severity: total.Severity}
	}
	scan := findingScan{server: s, visit: func(line api.FindingLine) error {
		if index := slices.IndexFunc(counts, func(count api.FindingCount) bool { return count.Rule == line.Rule }); index >= 0 {
			if counts[index].Count++; line.Excepted {
				counts[index].ExceptedCount++
			}
		}
		return nil
	}}
	if err := scan.scanCluster(ctx, name, listed, ""); err != nil {
		return nil, err
	}
	err := scan.flush()
	return slices.DeleteFunc(counts, func(count api.FindingCount) bool { return count.Count == 0 }), err
}
