package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// findingsPageLength bounds what one visit to a ledger reads. The cluster's evaluation waits for the visit.
const findingsPageLength = 256

var errLimitReached = errors.New("the limit is reached")

func (s *Server) getFindings(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	query := api.FindingQuery{
		IncidentFilter: p.getIncidentFilter(), Condition: api.ConditionKey(p.getString("condition")),
		After: p.getString("after"), Limit: int(p.getInteger("limit", 0, 1, math.MaxInt32)),
	}
	if query.Condition != "" {
		p.require("cluster")
	}
	allowStale := p.getBool("allow_stale")
	if err := s.readCluster(r, p, query.Cluster, s.selectConfirmation(allowStale), nil); err != nil {
		return err
	}
	return s.streamLines(w, r, func(stream *lineStream) error {
		return s.reader.ReadCluster(r.Context(), query.Cluster, nil, func() error {
			return s.scanFindings(r.Context(), query, func(line api.FindingLine) error { return stream.writeDocument(&line) })
		})
	})
}

// scanFindings passes the matching findings to visit, cluster by cluster.
func (s *Server) scanFindings(ctx context.Context, query api.FindingQuery, visit func(api.FindingLine) error) error {
	status := getScope(ctx).SelectStatus(s.reader.GetStatus())
	newestEpochs := status.IndexNewestEpochs()
	selectedName, _ := action.SplitEpoch(query.Cluster)
	if _, isKnown := newestEpochs[selectedName]; selectedName != "" && !isKnown {
		return newHTTPError(http.StatusNotFound, "the cell has no cluster named %q", selectedName)
	}
	firstName, ledgerCursor, isCursor := strings.Cut(query.After, ":")
	if query.After != "" && !isCursor {
		return newHTTPError(http.StatusBadRequest, "parameter after is %.100q: expected the field next of a finding", query.After)
	}
	scan := findingScan{server: s, query: query, visit: visit}
	for _, name := range slices.Sorted(maps.Keys(newestEpochs)) {
		listed := newestEpochs[name]
		mayHaveFindings := !listed.Retired && (len(listed.Findings) > 0 || listed.EvaluationFailed || listed.LedgerOverLimit)
		if name < firstName || name != selectedName && (selectedName != "" || !mayHaveFindings) {
			continue
		}
		if name != firstName {
			ledgerCursor = ""
		}
		if err := scan.scanCluster(ctx, name, &listed, ledgerCursor); errors.Is(err, errLimitReached) {
			break
		} else if err != nil {
			return err
		}
	}
	return scan.flush()
}

// findingScan holds back one line, so that the last one of a page can say whether another page follows.
type findingScan struct {
	server *Server
	query  api.FindingQuery
	visit  func(api.FindingLine) error
	held   *api.FindingLine
	count  int
	// hidesCursor reports that the ledger's cursor, which encodes a subject, may name what the scope withholds.
	hidesCursor bool
}

func (f *findingScan) flush() error {
	if f.held == nil {
		return nil
	}
	return f.visit(*f.held)
}

func (f *findingScan) add(finding *api.Finding) error {
	err := f.flush()
	f.held = &api.FindingLine{Finding: *finding}
	f.count++
	return err
}

// getPageLength never reads past the limit, because a ledger has a cursor only for the end of a page.
func (f *findingScan) getPageLength() int {
	if f.query.Limit == 0 || f.hidesCursor && f.count >= f.query.Limit {
		return findingsPageLength
	}
	return min(f.query.Limit-f.count, findingsPageLength)
}

func (f *findingScan) scanCluster(ctx context.Context, name string, listed *api.ClusterStatus, cursor string) error {
	f.hidesCursor = false
	for isFirstPage := cursor == ""; isFirstPage || cursor != ""; isFirstPage = false {
		if f.getPageLength() <= 0 {
			f.held.Next = name + ":" + cursor
			return errLimitReached
		}
		page, next, err := f.readPage(ctx, name, cursor)
		if err != nil && !errors.Is(err, cluster.ErrNoLedger) || errors.Is(err, cluster.ErrDropped) && listed.HasReported() {
			return fmt.Errorf("read the findings of cluster %s: %w", name, err)
		}
		page = f.selectFindings(getScope(ctx), page)
		if isFirstPage && (listed.EvaluationFailed || listed.LedgerOverLimit) {
			page = append(page, describeStoppedLedger(listed))
		}
		for index := range page {
			if err := f.add(&page[index]); err != nil {
				return err
			}
		}
		cursor = next
	}
	return nil
}

// selectFindings returns the findings of page that own covers and that match the query.
func (f *findingScan) selectFindings(own *scope.Scope, page []api.Finding) []api.Finding {
	matches := page[:0]
	for _, finding := range page {
		selected, isVisible := own.SelectFinding(finding)
		f.hidesCursor = !isVisible || selected.Subject != finding.Subject
		if isVisible && f.query.Matches(&selected) {
			matches = append(matches, selected)
		}
	}
	return matches
}

func (f *findingScan) readPage(ctx context.Context, name, cursor string) ([]api.Finding, string, error) {
	// After an error the function may still run, so it shares nothing that is read then.
	var page []api.Finding
	var next string
	condition, query := f.query.Condition, ledger.FindingQuery{Rule: f.query.Rule, After: cursor, Limit: f.getPageLength()}
	err := f.server.node.ReadLedger(ctx, name, func(_ string, current *ledger.Ledger) {
		if condition == "" {
			page, next = current.ListFindings(query)
		} else if finding, isActive := current.GetFinding(condition); isActive {
			page = []api.Finding{finding}
		}
	})
	if err != nil {
		return nil, "", err
	}
	return page, next, nil
}

// describeStoppedLedger returns a finding that no filter removes, since the ledger could hide any other.
func describeStoppedLedger(listed *api.ClusterStatus) api.Finding {
	summary := "the findings of this cluster are out of date: its ledger would exceed the size limit"
	if listed.EvaluationFailed {
		summary = "the findings of this cluster are unknown until its next snapshot: its evaluation failed"
	}
	return api.Finding{
		Cluster: listed.Cluster, Version: listed.CheckedVersion, Severity: api.SeverityCritical,
		Evidence: api.Evidence{Rule: api.IncidentLedgerStopped, Summary: summary},
	}
}
