package ledger

import (
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func TestFirstPutNodeIsEvaluatedForEarlierBinds(t *testing.T) {
	const node, identifiedNode = `"put_node":{"name":"n","capacity":{"cpu":4}}`, `"put_node":{"name":"n","uid":"u","capacity":{"cpu":4}}`
	for _, definition := range []string{node, identifiedNode, formatSnapshot(identifiedNode, formatBind("p1", "n", 5))} {
		s := newScript(t)
		s.requireSafe(formatBind("p1", "n", 5))
		s.reloadLedger()
		s.requireRules(definition, api.RuleNodeOvercommit)
		s.requireSafe(definition)
	}
	newScript(t).requireSafe(formatBind("p1", "n", 4), identifiedNode)
	// These pods can be those of a predecessor.
	newScript(t).requireSafe(formatSnapshot(formatBind("p1", "n", 5)), identifiedNode)
	newScript(t).requireSafe(formatBind("p1", "n", 1), `"unbind":{"pod":"p1"}`, formatTenantBind("p2", "n", 5, true), identifiedNode)
}
