package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleTenantAdminAccess,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "claim"},
	Checks: []AnyCheck{Check[ClaimView]{
		Holds: func(c ClaimView) bool { return c.HasAdminEntry() && c.HasTenant() },
		IsCaused: func(c ClaimView) bool {
			_, _, found := c.FindNewAdminEntry()
			return found
		},
		Describe: func(c ClaimView, evidence *api.Evidence) {
			claim := c.GetClaim()
			evidence.Summary = FormatObject(claim) + " of " + FormatTenant(claim.Tenant) + " has admin access to a device"
			if pool, device, found := c.FindNewAdminEntry(); found {
				evidence.Change = "granted admin access to " + pool + " " + device
			}
		},
	}},
	Runbook: Runbook{
		Violation: "An action adds an `admin` entry to a claim that has a tenant. Admin access reaches a device whoever holds " +
			"it.",
		Check:  "who allowed admin access in the namespace.",
		Fix:    "delete the claim, and run such workloads in a system namespace.",
		Clears: "when the claim has no admin entry.",
	},
})
