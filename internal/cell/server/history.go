package server

import (
	"bufio"
	"bytes"
	"encoding/json"
	"math"
	"net/http"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// maxHistoryQueries bounds the queries for holders, usage and reports that run or wait for the node's one replay.
const maxHistoryQueries = 16

func (s *Server) limitHistoryQueries(handle handler) handler {
	return limitRequestCount(&s.historyQueryCount, maxHistoryQueries, "queries for holders and usage", handle)
}

func (s *Server) getHolders(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("cluster")
	query := api.HolderQuery{
		Cluster:      p.getCluster(),
		HolderFilter: api.HolderFilter{Node: p.getString("node"), Pool: p.getString("pool"), Device: p.getString("device"), Tenant: p.getString("tenant")},
		Time:         p.getTime("at"), Version: p.getInteger("version", 0, 1, math.MaxInt64),
	}
	ownedCluster := query.Cluster
	if p.getBool("former_owner") && !query.IsPresent() {
		ownedCluster = ""
	}
	if p.values.Get("at") != "" && (query.Version != 0 || query.Time.IsZero()) {
		p.reject("parameter at must be after the year 1, and excludes parameter version")
	}
	var list api.HolderList
	err := s.readCluster(r, p, ownedCluster, nil, func() (err error) {
		list, err = s.node.ListHolders(r.Context(), query)
		return err
	})
	if err != nil {
		return err
	}
	return s.writeHolders(w, r, list)
}

// writeHolders is writeJSON without a buffer for the whole document, which can have hundreds of megabytes.
func (s *Server) writeHolders(w http.ResponseWriter, r *http.Request, list api.HolderList) error {
	selected, isVisible := selectDocument(w, list)
	if !isVisible {
		return errOutsideScope
	}
	list = selected.(api.HolderList)
	holders := list.Holders
	recordHeldBytes(w, len(holders)*node.HoldingBytes)
	list.Holders = []api.Holding{}
	empty, err := json.Marshal(list)
	if err != nil {
		return err
	}
	const closing = "]}" // Holders is the last field.
	return s.streamLines(w, r, func(stream *lineStream) error {
		w.Header().Set("Content-Type", "application/json")
		// The buffer keeps its first error.
		buffer := bufio.NewWriterSize(streamWriter{stream}, feedWriteBytes)
		_, _ = buffer.Write(bytes.TrimSuffix(empty, []byte(closing)))
		for index := range holders {
			encoded, err := json.Marshal(&holders[index])
			if err != nil {
				return err
			}
			if index > 0 {
				_ = buffer.WriteByte(',')
			}
			if _, err := buffer.Write(encoded); err != nil {
				return err
			}
		}
		_, _ = buffer.WriteString(closing + "\n")
		return buffer.Flush()
	})
}

// getResourceHours does not redirect, because a cell also counts the time before a cluster moved away.
func (s *Server) getResourceHours(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("tenant", "since")
	query := api.UsageQuery{
		Tenant: p.getString("tenant"), Since: p.getTime("since"), Until: p.getTime("until"), Cluster: p.getClusterName(), PoolPrefix: p.getString("pool_prefix"),
	}
	if err := p.check(); err != nil {
		return err
	}
	report, err := s.node.MeasureUsage(r.Context(), query)
	if err != nil {
		return err
	}
	return s.writeCoveredReport(w, report, report.CheckCoverage())
}

// getReport does not redirect, as getResourceHours.
func (s *Server) getReport(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("since")
	query := api.ReportQuery{Since: p.getTime("since"), Until: p.getTime("until"), Tenant: p.getString("tenant"), Cluster: p.getClusterName()}
	if p.values.Has("tenant") && query.Tenant == "" {
		p.reject("parameter tenant is empty, expected a name or no such parameter")
	}
	if err := p.check(); err != nil {
		return err
	}
	if query.Tenant == "" && getScope(r.Context()).HasTenants() {
		return newHTTPError(http.StatusForbidden, "the token is limited to some tenants, so a report needs the parameter tenant")
	}
	report, err := s.node.BuildReport(r.Context(), query)
	if err != nil {
		return err
	}
	return s.writeCoveredReport(w, report, report.CheckCoverage())
}

// getClusterName reads the optional parameter cluster, which has no epoch suffix.
func (p *parameters) getClusterName() string {
	name := p.getString("cluster")
	if err := action.ValidateClusterName(name); name != "" && err != nil {
		p.reject("parameter cluster: %v", err)
	}
	return name
}

// writeCoveredReport takes the result of the report's CheckCoverage.
func (s *Server) writeCoveredReport(w http.ResponseWriter, report any, coverageErr error) error {
	// In a fleet, another cell can be older.
	if coverageErr != nil && s.options.Ownership.Cell() == "" {
		return newHTTPError(http.StatusGone, "%w", coverageErr)
	}
	return writeJSON(w, report)
}
