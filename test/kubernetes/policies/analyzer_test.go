package policies_test

import "testing"

func TestVerdictsAgreeWithNetpolAnalyzer(t *testing.T) {
	runDifferentialTest(t, oracle{
		// For netpol-analyzer an ipBlock matches no pod, as under Cilium.
		setup: []object{ciliumNode},
		drawPolicies: func(g *generator) []object {
			policies := drawList(g, 1, 6, func() object { return drawOne(g, g.drawNetworkPolicy, g.drawAdminNetworkPolicy)() })
			return append(policies, drawList(g, 0, 1, g.drawBaselineAdminNetworkPolicy)...)
		},
		newDecider: newProgramPool(t, "analyzer").newDecider,
	})
}
