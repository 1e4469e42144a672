package ledger

import (
	"strings"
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

func TestOnlyANewOrChangedAdmittedBindLowersTheSeverityOfASnapshot(t *testing.T) {
	const putNode = `"put_node":{"name":"node","capacity":{"cpu":10}}`
	formatAdmittedBind := func(pod, node string, cpu int64) string {
		return strings.TrimSuffix(formatBind(pod, node, cpu), "}") + `,"admitted":true}`
	}
	unchanged := formatAdmittedBind("static", "node", 1)
	for name, test := range map[string]struct {
		binds    []string
		expected api.Rule
	}{
		"unchanged":  {[]string{unchanged, formatBind("new", "node", 100)}, api.RuleNodeOvercommit},
		"superseded": {[]string{formatAdmittedBind("new", "node", 100), formatBind("new", "node", 100)}, api.RuleNodeOvercommit},
		"new":        {[]string{unchanged, formatAdmittedBind("new", "node", 100)}, api.RuleAdmissionOvercommit},
		"resized":    {[]string{formatAdmittedBind("static", "node", 100)}, api.RuleAdmissionOvercommit},
		"moved":      {[]string{formatAdmittedBind("remote", "node", 100)}, api.RuleAdmissionOvercommit},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(putNode, unchanged, formatAdmittedBind("remote", "other-node", 100))
			s.requireRules(`"snapshot":{"objects":[{`+putNode+`},{`+strings.Join(test.binds, "},{")+`}]}`, test.expected)
		})
	}
}
