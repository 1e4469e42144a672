package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	formatLabelled := func(unlabelled, labelled string) string {
		return `"snapshot":{"objects":[{"put_namespace":{"name":"acme-prod","tenant":"acme"}},` +
			`{"put_policy":{"namespace":"acme-prod","name":"web","from_namespaces":[{"match_labels":{"peer":"yes"}}]}},` +
			`{"put_namespace":{"name":"` + unlabelled + `","tenant":"globex"}},` +
			`{"put_namespace":{"name":"` + labelled + `","tenant":"globex","labels":{"peer":"yes"}}}]}`
	}
	s := newScript(t)
	s.requireRules(formatLabelled("globex-dev", "globex-prod"), api.RuleNetworkExposed)
	s.requireSafe(formatLabelled("globex-prod", "globex-dev"))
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

func TestSnapshotInMillibytesInflatesNoCounter(t *testing.T) {
	formatState := func(unit string, factor int) string {
		return formatSnapshot(
			fmt.Sprintf(`"put_pool":{"name":"gpu","counters":{"memory":%d},"units":{"memory":%q},`+
				`"devices":[{"name":"a","shareable":true,"consumes":{"memory":%[1]d},"capacity":{"memory":%[1]d}}]}`, 80*factor, unit),
			fmt.Sprintf(`"allocate":{"claim":"c1","namespace":"batch","devices":[{"pool":"gpu","device":"a","amounts":{"memory":%d}}]}`, 60*factor))
	}
	s := newScript(t)
	s.requireSafe(formatState("bytes", 1), formatState("millibytes", 1000))
	require.Empty(t, s.Findings())
	s.reload(nil)
}
