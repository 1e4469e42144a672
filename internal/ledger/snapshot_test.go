package ledger

import (
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func TestSnapshotPublishesADeviceAndDropsItsPendingEntry(t *testing.T) {
	const entry = `{"pool":"gpu","device":"gpu-0"}`
	s := newScript(t)
	s.requireRules(`"allocate":{"claim":"c1","namespace":"batch","devices":[`+entry+`,`+entry+`,`+entry+`]}`, api.RuleUnknownDevice)
	s.requireRules(`"snapshot":{"objects":[{"put_pool":{"name":"gpu","devices":[{"name":"gpu-0"}]}},`+
		`{"allocate":{"claim":"c1","namespace":"batch","devices":[`+entry+`,`+entry+`]}}]}`, api.RuleDeviceConflict)
}

func TestSnapshotThatMovesALabelWithinATenantExposesNothingNew(t *testing.T) {
	formatSnapshot := func(unlabelled, labelled string) string {
		return `"snapshot":{"objects":[{"put_namespace":{"name":"acme-prod","tenant":"acme"}},` +
			`{"put_policy":{"namespace":"acme-prod","name":"web","from_namespaces":[{"match_labels":{"peer":"yes"}}]}},` +
			`{"put_namespace":{"name":"` + unlabelled + `","tenant":"globex"}},` +
			`{"put_namespace":{"name":"` + labelled + `","tenant":"globex","labels":{"peer":"yes"}}}]}`
	}
	s := newScript(t)
	s.requireRules(formatSnapshot("globex-dev", "globex-prod"), api.RuleNetworkExposed)
	s.requireSafe(formatSnapshot("globex-prod", "globex-dev"))
}
