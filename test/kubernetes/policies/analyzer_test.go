package policies_test

import "testing"

// For netpol-analyzer an ipBlock matches no pod, as under Cilium, which enforces no AdminNetworkPolicy.
func TestBlocksAgreeWithNetpolAnalyzer(t *testing.T) {
	runDifferentialTest(t, oracle{
		setup:        []object{ciliumNode},
		drawPolicies: func(g *generator) []object { return drawList(g, 1, 6, g.drawNetworkPolicy) },
		newDecider:   newProgramPool(t, "analyzer").newDecider,
	})
}

func TestVerdictsAgreeWithNetpolAnalyzer(t *testing.T) {
	runDifferentialTest(t, oracle{
		drawPolicies: func(g *generator) []object {
			g.blocks = []string{"192.0.2.0/24"}
			policies := drawList(g, 1, 6, func() object { return drawOne(g, g.drawNetworkPolicy, g.drawAdminNetworkPolicy)() })
			return append(policies, drawList(g, 0, 1, g.drawBaselineAdminNetworkPolicy)...)
		},
		newDecider: newProgramPool(t, "analyzer").newDecider,
	})
}
