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
		{"GET /v1/sign-in", accessPublic, s.limitSignIns(s.getSignIn)},
		{"POST /v1/sign-in", accessPublic, refuseParameters(s.limitSignIns(s.postSignIn))},
		{"GET /metrics", accessRead, s.getMetrics},
		{"GET /v1/status", accessAnyToken, s.getStatus},

		{"POST /v1/actions", accessWrite, refuseParameters(s.postActions)},
		{"GET /v1/actions/stream", accessWrite, refuseParameters(s.getActionStream)},
		{"GET /v1/actions/watermark", accessWrite, refuseParameters(s.getWatermark)},
		{"POST /v1/leases/{cluster}", accessWrite, refuseParameters(s.postLease)},
		{"POST /v1/audit/{cluster}", accessWrite, refuseParameters(s.postAuditReport)},
		{"GET /v1/verdicts", accessRead, s.limitConcurrency(s.getVerdicts)},
		{"GET /v1/window", accessRead, s.limitConcurrency(s.getWindow)},
		{"GET /v1/alerts", accessRead, s.limitConcurrency(s.getAlerts)},
		{"GET /v1/alerts/{id}", accessRead, refuseParameters(s.limitConcurrency(s.getAlert))},
		{"GET /v1/findings", accessRead, s.limitConcurrency(s.getFindings)},
		{"GET /v1/holders", accessRead, s.limitHistoryQueries(s.getHolders)},
		{"GET /v1/resource-hours", accessRead, s.limitHistoryQueries(s.getResourceHours)},
		{"GET /v1/report", accessRead, s.limitHistoryQueries(s.getReport)},
		{"GET /v1/incidents", accessRead, s.limitConcurrency(s.getIncidents)},
		{"GET /v1/incidents/{id}", accessRead, refuseParameters(s.limitConcurrency(s.getIncident))},
		{"POST /v1/incidents/{id}/acknowledge", accessOperator, s.postAcknowledgement},
		{"POST /v1/incidents/{id}/close", accessOperator, s.postClosure},
		{"GET /v1/silences", accessRead, s.limitConcurrency(s.getSilences)},
		{"PUT /v1/silences/{id}", accessOperator, s.putSilence},
		{"DELETE /v1/silences/{id}", accessOperator, s.deleteSilence},
		{"GET /v1/usage", accessRead, refuseParameters(s.getUsage)},
		{"GET /v1/limits", accessRead, refuseParameters(limitRequestCount(&s.fleetRequestCount, maxFleetRequests, "requests that call other cells", s.getLimits))},
		{"GET /v1/config", accessAdmin, refuseParameters(s.getConfig)},
		{"PUT /v1/config", accessAdmin, s.putConfig},
		{"GET /v1/changes", accessAdmin, refuseParameters(s.getChanges)},
		{"GET /v1/config/revision", accessAdmin, refuseParameters(s.getConfigRevision)},
		{"GET /v1/clusters/{name}", accessRead, refuseParameters(s.limitConcurrency(s.getCluster))},
		{"GET /v1/clusters/{name}/state", accessAdmin, s.limitDownloads(s.getClusterState)},
		{"GET /v1/clusters/{cluster}/own-counters", accessWrite, refuseParameters(s.getOwnCounters)},
		{"DELETE /v1/clusters/{name}", accessAdmin, s.deleteCluster},
		{"DELETE /v1/clusters/{name}/stale-history", accessAdmin, s.deleteStaleHistory},

		{"GET /{$}", accessPublic, s.getConsoleAsset},
		{"GET /console/assets/{name}", accessPublic, s.getConsoleAsset},
		{"GET /console/overview", accessRead, s.limitConcurrency(s.getConsoleOverview)},
		{"GET /console/incidents", accessRead, s.limitConcurrency(s.getConsoleIncidents)},
		{"GET /console/incidents/{id}", accessRead, s.limitConcurrency(s.getConsoleIncident)},
		{"GET /console/findings", accessRead, s.limitConcurrency(s.getConsoleFindings)},
		{"GET /console/holders", accessRead, s.limitHistoryQueries(s.getConsoleHolders)},
		{"GET /console/silences", accessRead, s.limitConcurrency(s.getConsoleSilences)},
		{"GET /console/alerts", accessRead, s.limitConcurrency(s.getConsoleAlerts)},
		{"GET /console/alerts/{id}", accessRead, s.limitConcurrency(s.getConsoleAlert)},

		{"PUT /v1/members/{name}", accessAdmin, s.putMember},
		{"DELETE /v1/members/{name}", accessAdmin, s.deleteMember},
		{"POST /v1/recovery/force", accessAdmin, s.postForcedRecovery},
		{"GET /v1/backup", accessAdmin, refuseParameters(s.limitDownloads(s.getBackup))},
		{"GET /v1/export", accessAdmin, s.limitDownloads(s.getExport)},

		{"GET /v1/cells", accessAnyToken, s.getCellMap},
		{"GET /v1/fleet/status", accessRead, refuseParameters(s.readFleet(s.getFleetStatus))},
		{"GET /v1/fleet/alerts", accessRead, s.readFleet(s.getFleetAlerts)},
		{"GET /v1/fleet/alerts/{id}", accessRead, refuseParameters(s.readFleet(s.getFleetAlert))},
		{"GET /v1/fleet/plan", accessAdmin, refuseParameters(s.requireCellMap(s.getPlan))},
		{"PUT /v1/cells/{name}", accessAdmin, s.requireCellMap(s.putCell)},
		{"GET /v1/cells/{name}/alerts", accessRead, s.requireCellMap(s.limitConcurrency(s.getArchivedAlerts))},
		{"PUT /v1/fleet/balancing", accessAdmin, s.requireCellMap(s.putBalancing)},
		{"POST /v1/pins", accessAdmin, s.requireCellMap(s.postPin)},
		{"GET /v1/directory", accessAdmin, s.requireCellMap(s.getDirectory)},
		{"POST /v1/directory", accessAdmin, refuseParameters(s.requireCellMap(s.postDirectory))},
		{"POST /v1/directory/sync", accessAdmin, refuseParameters(s.requireCellMap(s.postDirectorySync))},
		{announcementPattern, accessAdmin, refuseParameters(s.requireCellMap(s.postAnnouncement))},
		{"GET /v1/directory/removed-cells/{name}", accessAdmin, refuseParameters(s.requireCellMap(s.getRemovedCell))},
		{"GET /v1/directory/load", accessAdmin, refuseParameters(s.requireCellMap(s.getLoad))},
		{"DELETE /v1/moves/{cluster}", accessAdmin, s.requireCellMap(s.deleteMove)},
		{"PUT /v1/moves/{cluster}/history", accessAdmin, refuseParameters(s.requireCellMap(s.putMoveHistory))},
		{"GET /v1/moves/{cluster}/history", accessAdmin, s.requireCellMap(s.getMoveHistory)},
		{"POST /v1/moves", accessAdmin, s.requireCellMap(s.postMove)},
		{"PUT /v1/moves/{cluster}", accessAdmin, refuseParameters(s.requireCellMap(s.putMove))},
		{"POST /v1/moves/{cluster}/incidents", accessAdmin, refuseParameters(s.requireCellMap(s.postMoveIncidents))},
		{"GET /v1/moves/{cluster}/alerts", accessAdmin, s.requireCellMap(s.getMoveAlerts)},
		{"GET /v1/moves/{cluster}/lease", accessAdmin, s.requireCellMap(s.getMoveLease)},
		{"GET /v1/moves/{cluster}/state", accessAdmin, s.requireCellMap(s.getMoveState)},
		{"GET /v1/moves/{cluster}/verdicts", accessAdmin, s.requireCellMap(s.getMoveVerdicts)},
		{"GET /v1/moves/{cluster}", accessAdmin, refuseParameters(s.requireCellMap(s.getMoveCluster))},
	}
}
