package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestPodOfAnotherTenantEndsHostAccessExemptionOfReturnedNode(t *testing.T) {
	const (
		dedicatedNode = `"put_node":{"name":"n","uid":"u","tenant":"acme"}`
		sharedNode    = `"put_node":{"name":"n","uid":"u"}`
		foreignNode   = `"put_node":{"name":"n","uid":"v","tenant":"globex"}`
		privilegedPod = `"bind":{"pod":"a","namespace":"acme","node":"n","ingress":"closed","host_access":["hostPID"]}`
		foreignPod    = `"bind":{"pod":"b","namespace":"globex","node":"n","ingress":"closed"}`
		remotePod     = `"bind":{"pod":"b","namespace":"globex","node":"m","ingress":"closed"}`
		ownPod        = `"bind":{"pod":"c","namespace":"acme","node":"n","ingress":"closed"}`
		systemPod     = `"bind":{"pod":"d","namespace":"kube-system","node":"n","host_access":["hostPID"]}`
	)
	formatState := func(objects ...string) string {
		return formatSnapshot(append(objects, formatTenantNamespace("acme"), formatTenantNamespace("globex"))...)
	}
	for name, test := range map[string]struct {
		safeActions []string
		// violation is empty if safeActions remove privilegedPod.
		violation string
	}{
		"new pod":                     {[]string{sharedNode}, foreignPod},
		"moved pod":                   {[]string{sharedNode, remotePod}, foreignPod},
		"node of another tenant":      {[]string{foreignNode}, foreignPod},
		"after own and system pods":   {[]string{sharedNode, ownPod, systemPod, privilegedPod}, foreignPod},
		"after an unchanged snapshot": {[]string{sharedNode, formatState(sharedNode, privilegedPod)}, foreignPod},
		"snapshot":                    {nil, formatState(foreignPod, privilegedPod, sharedNode)},
		"transaction":                 {nil, formatTransaction(foreignPod, sharedNode)},
		"unbound privileged pod":      {[]string{sharedNode, formatTransaction(foreignPod, `"unbind":{"pod":"a"}`)}, ""},
		"unlisted privileged pod":     {[]string{sharedNode, formatState(foreignPod, sharedNode)}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			listFindingRules := func() (names []api.Rule) {
				for _, finding := range s.Findings() {
					if finding.Rule == api.RuleHostAccess || finding.Rule == api.RuleDedicatedHostAccess {
						names = append(names, finding.Rule)
					}
				}
				return names
			}
			s.requireSafe(formatTenantNamespace("acme"), formatTenantNamespace("globex"), dedicatedNode)
			s.requireRules(privilegedPod, api.RuleDedicatedHostAccess)
			s.requireSafe(`"delete_node":{"name":"n"}`)
			s.requireSafe(test.safeActions...)
			s.reloadLedger()
			if test.violation == "" {
				require.Empty(t, listFindingRules())
				return
			}
			s.requireRules(test.violation, api.RuleHostAccess)
			s.reloadLedger()
			s.requireSafe(foreignPod, privilegedPod, `"unbind":{"pod":"b"}`)
			require.Equal(t, []api.Rule{api.RuleHostAccess}, listFindingRules())
			s.requireSafe(dedicatedNode)
			require.Equal(t, []api.Rule{api.RuleDedicatedHostAccess}, listFindingRules())
		})
	}
}

func TestPodOfAnotherTenantEndsTheExemptionInAnyOrder(t *testing.T) {
	const bind, adoption = `"bind":{"pod":"b","namespace":"web","node":"n","ingress":"closed"}`, `"put_namespace":{"name":"web","tenant":"globex"}`
	const deletion, node = `"delete_node":{"name":"n"}`, `"put_node":{"name":"n"}`
	for name, actions := range map[string][]string{
		"bind before the adoption": {node, bind, adoption},
		"one transaction":          {node, formatTransaction(bind, adoption)},
		"bind on the deleted node": {node, adoption, deletion, bind, node},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatTenantNamespace("acme"), `"put_node":{"name":"n","tenant":"acme"}`, `"put_namespace":{"name":"web","adoptable":true}`)
			s.requireRules(`"bind":{"pod":"a","namespace":"acme","node":"n","ingress":"closed","host_access":["hostPID"]}`, api.RuleDedicatedHostAccess)
			s.requireSafe(deletion)
			s.requireSafe(actions[:len(actions)-1]...)
			reported := s.applyAction(actions[len(actions)-1]).Evidence
			for _, activation := range s.output.Activations {
				reported = append(reported, activation.Evidence...)
			}
			require.Len(t, reported, 1)
			require.Equal(t, api.RuleHostAccess, reported[0].Rule)
		})
	}
}
