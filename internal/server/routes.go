package server

import "net/http"

// handler answers a request, or returns an error without having written anything.
type handler func(w http.ResponseWriter, r *http.Request) error

// route is one endpoint.
type route struct {
	// pattern is an http.ServeMux pattern with a method.
	pattern string
	access  access
	handle  handler
}

// listRoutes returns every endpoint.
func (s *Server) listRoutes() []route {
	return []route{
		{"GET /healthz", accessPublic, s.getHealth},
		{"GET /readyz", accessPublic, s.getReadiness},
		{"GET /metrics", accessRead, s.getMetrics},
		{"GET /v1/status", accessAnyToken, s.getStatus},

		{"POST /v1/actions", accessWrite, s.postActions},
		{"POST /v1/leases/{cluster}", accessWrite, s.postLease},
		{"GET /v1/verdicts", accessRead, s.limitConcurrency(s.getVerdicts)},
		{"GET /v1/window", accessRead, s.limitConcurrency(s.getWindow)},
		{"GET /v1/alerts", accessRead, s.limitConcurrency(s.getAlerts)},
		{"GET /v1/alerts/{id}", accessRead, s.limitConcurrency(s.getAlert)},
		{"GET /v1/findings", accessRead, s.limitConcurrency(s.getFindings)},
		{"GET /v1/incidents", accessRead, s.limitConcurrency(s.getIncidents)},
		{"GET /v1/config", accessAdmin, s.getConfig},
		{"PUT /v1/config", accessAdmin, s.putConfig},

		{"GET /{$}", accessPublic, s.getConsoleAsset},
		{"GET /console/assets/{name}", accessPublic, s.getConsoleAsset},
		{"GET /console/overview", accessRead, s.limitConcurrency(s.getConsoleOverview)},
		{"GET /console/alerts/{id}", accessRead, s.limitConcurrency(s.getConsoleAlert)},

		{"PUT /v1/members/{name}", accessAdmin, s.putMember},
		{"DELETE /v1/members/{name}", accessAdmin, s.deleteMember},
		{"POST /v1/recovery/force", accessAdmin, s.postForcedRecovery},
		{"GET /v1/backup", accessAdmin, s.limitConcurrency(s.getBackup)},
		{"GET /v1/export", accessAdmin, s.limitConcurrency(s.getExport)},

		{"GET /v1/cells", accessAnyToken, s.getCellMap},
		{"GET /v1/fleet/status", accessRead, s.requireCellMap(s.getFleetStatus)},
		{"GET /v1/fleet/alerts", accessRead, s.requireCellMap(s.getFleetAlerts)},
		{"GET /v1/fleet/alerts/{id}", accessRead, s.requireCellMap(s.getFleetAlert)},
		{"POST /v1/moves", accessAdmin, s.requireCellMap(s.postMove)},
		{"PUT /v1/moves/{cluster}", accessAdmin, s.requireCellMap(s.putMove)},
		{"POST /v1/moves/{cluster}/incidents", accessAdmin, s.requireCellMap(s.postMoveIncidents)},
		{"GET /v1/moves/{cluster}/state", accessAdmin, s.requireCellMap(s.getMoveState)},
	}
}
