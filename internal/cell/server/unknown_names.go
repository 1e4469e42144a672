package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	maxSuggestionDistance = 2
	maxSuggestionCount    = 3
)

// nameKind says how to look up the names of one kind in a ledger.
type nameKind struct {
	noun      string
	hasName   func(*ledger.Ledger, string) bool
	listNames func(*ledger.Ledger) []string
}

var (
	tenantNames = nameKind{"tenant", (*ledger.Ledger).HasTenant, (*ledger.Ledger).ListTenantNames}
	nodeNames   = nameKind{"node", (*ledger.Ledger).HasNode, (*ledger.Ledger).ListNodeNames}
	poolNames   = nameKind{"pool", (*ledger.Ledger).HasPool, (*ledger.Ledger).ListPoolNames}
)

// describeUnknownNames returns a warning if no ledger of the filter's clusters has its tenant or its node, which is
// usually a typing error. It returns "" if the ledgers cannot all be read before ctx ends.
func (s *Server) describeUnknownNames(ctx context.Context, status *api.Status, filter api.IncidentFilter) string {
	if getScope(ctx).HasTenants() {
		return "" // The warning lists similar names.
	}
	selectedName, _ := action.SplitEpoch(filter.Cluster)
	clusters := slices.DeleteFunc(slices.Sorted(maps.Keys(status.IndexNewestEpochs())), func(name string) bool {
		return selectedName != "" && name != selectedName
	})
	return strings.TrimSpace(s.describeUnknownName(ctx, clusters, tenantNames, filter.Tenant) + " " + s.describeUnknownName(ctx, clusters, nodeNames, filter.Node))
}

func (s *Server) describeUnknownName(ctx context.Context, clusters []string, kind nameKind, name string) string {
	if name == "" || len(clusters) == 0 {
		return ""
	}
	for _, clusterName := range clusters {
		if isKnown, err := readLedgerValue(ctx, s, clusterName, func(current *ledger.Ledger) bool { return kind.hasName(current, name) }); isKnown || err != nil {
			return ""
		}
	}
	var suggestions []string
	for _, clusterName := range clusters {
		candidates, _ := readLedgerValue(ctx, s, clusterName, kind.listNames) // The warning holds without suggestions too.
		suggestions = append(suggestions, slices.DeleteFunc(candidates, func(candidate string) bool { return ctx.Err() != nil || !isSimilarName(candidate, name) })...)
	}
	warning := fmt.Sprintf("No cluster of this cell has a %s named %q now.", kind.noun, name)
	if len(clusters) == 1 {
		warning = fmt.Sprintf("Cluster %s has no %s named %q now.", clusters[0], kind.noun, name)
	}
	return warning + formatSuggestions(suggestions, name)
}

// describeUnknownInventory returns a warning if the cluster lacks pool, or if that pool or else node lacks device.
func (s *Server) describeUnknownInventory(ctx context.Context, clusterName, node, pool, device string) string {
	if warning := s.describeUnknownName(ctx, []string{clusterName}, poolNames, pool); warning != "" {
		return warning
	}
	listDevices := func(current *ledger.Ledger) []string { return current.ListDeviceNames(node, pool) }
	hasDevice := func(current *ledger.Ledger, name string) bool { return slices.Contains(listDevices(current), name) }
	return s.describeUnknownName(ctx, []string{clusterName}, nameKind{"device of " + display.Escape(node+pool), hasDevice, listDevices}, device)
}

// describeUnknownRule returns a warning unless rule is empty, built in, or has the form of an own rule.
func describeUnknownRule(rule api.Rule) string {
	if rule == "" || rules.IsOwn(rule) || slices.Contains(listAllRules(), rule) {
		return ""
	}
	var suggestions []string
	for _, known := range listAllRules() {
		if isSimilarName(string(known), string(rule)) {
			suggestions = append(suggestions, string(known))
		}
	}
	return fmt.Sprintf("There is no rule named %.100q.", rule) + formatSuggestions(suggestions, string(rule))
}

// formatSuggestions returns a sentence with those that are closest to name, after a space, or "" if there is none.
func formatSuggestions(suggestions []string, name string) string {
	if len(suggestions) == 0 {
		return ""
	}
	slices.Sort(suggestions)
	suggestions = slices.Compact(suggestions)
	slices.SortStableFunc(suggestions, func(a, b string) int {
		return levenshtein.ComputeDistance(a, name) - levenshtein.ComputeDistance(b, name)
	})
	return " Similar names: " + display.Escape(strings.Join(suggestions[:min(len(suggestions), maxSuggestionCount)], ", ")) + "."
}

// isSimilarName compares the lengths first, because the cost of an edit distance is their product.
func isSimilarName(a, b string) bool {
	return max(len(a)-len(b), len(b)-len(a)) <= maxSuggestionDistance*utf8.UTFMax && levenshtein.ComputeDistance(a, b) <= maxSuggestionDistance
}

// readLedgerValue returns the zero value for a cluster without a ledger.
func readLedgerValue[T any](ctx context.Context, s *Server, clusterName string, read func(*ledger.Ledger) T) (value T, err error) {
	// After an error read may still run, so it shares nothing that is used then.
	var result T
	err = s.node.ReadLedger(ctx, clusterName, func(_ string, current *ledger.Ledger) { result = read(current) })
	switch {
	case errors.Is(err, cluster.ErrNoLedger):
		return value, nil
	case err != nil:
		return value, err
	}
	return result, nil
}
