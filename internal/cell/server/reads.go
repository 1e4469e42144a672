package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/query"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxReadProofAge is the time without proof of a quorum after which a read fails without waiting for one.
const maxReadProofAge = time.Second

var errUnconfirmed = newHTTPError(http.StatusServiceUnavailable, "the node has no quorum or is catching up, so its answer could be incomplete")

// confirmRead returns the verdict store once this node has everything that any node had published before the call.
// A list from a node that is cut off would otherwise look complete.
func (s *Server) confirmRead(ctx context.Context) (*verdict.Store, error) {
	if s.node.ControlProofAge() > maxReadProofAge {
		return nil, errUnconfirmed
	}
	if err := s.readBarrier.wait(ctx, s.node.ConfirmRead); err != nil {
		return nil, err
	}
	return s.node.Verdicts()
}

// waitForNewProof returns once the node has all that any node had published before the call, or every proof from before
// the call has expired. After a freeze of the machine that has stopped its clock too, those look newer than they are.
func (s *Server) waitForNewProof(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, maxReadProofAge)
	defer cancel()
	results, isReading := make(chan error, 1), false
	for ctx.Err() == nil && s.node.Ready() && s.node.ControlProofAge() <= maxReadProofAge {
		if !isReading {
			isReading = true
			s.readBarrier.waitAsync(s.node.ConfirmRead, func(err error) { results <- err })
		}
		select {
		case err := <-results:
			if err == nil {
				return
			}
			isReading = false
			time.Sleep(pollInterval)
		case <-time.After(pollInterval):
		}
	}
}

// beginRead is confirmRead, unless the client accepts whatever this node has.
func (s *Server) beginRead(ctx context.Context, allowStale bool) (*verdict.Store, error) {
	if allowStale {
		return s.node.Verdicts()
	}
	return s.confirmRead(ctx)
}

// selectConfirmation returns that of beginRead.
func (s *Server) selectConfirmation(allowStale bool) query.Confirmation {
	return func(ctx context.Context) error {
		_, err := s.beginRead(ctx, allowStale)
		return err
	}
}

// readCluster is query.Reader.ReadCluster for a request with valid parameters p.
func (s *Server) readCluster(r *http.Request, p *parameters, cluster string, confirm query.Confirmation, read func() error) error {
	if err := p.check(); err != nil {
		return err
	}
	return s.reader.ReadCluster(r.Context(), cluster, confirm, read)
}

// getRule returns the parameter "rule", which must be one of known.
func (p *parameters) getRule(known []api.Rule) api.Rule {
	rule := api.Rule(p.getString("rule"))
	// The alerts of an own rule outlast its definition, and other cells have other rules.
	if rule != "" && !slices.Contains(known, rule) && !rules.IsOwn(rule) {
		p.reject("parameter rule is %.100q: expected one of %s", rule, display.JoinRules(known))
	}
	return rule
}

// getIncidentFilter returns the parameters that select incidents and findings.
func (p *parameters) getIncidentFilter() api.IncidentFilter {
	return api.IncidentFilter{Cluster: p.getCluster(), Tenant: p.getString("tenant"), Node: p.getString("node"), Rule: p.getRule(listAllRules())}
}

// listAllRules returns the rules that an alert, a finding or an incident can have.
func listAllRules() []api.Rule {
	names := slices.Clone(api.IncidentRules)
	for _, rule := range rules.List() {
		names = append(names, rule.Name)
	}
	slices.Sort(names)
	return names
}
