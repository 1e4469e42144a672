package rules

import "github.com/to-harbor/plimsoll/api"

var _ = register(Rule{
	Name:           api.RuleCrossTenantWrite,
	Severity:       api.SeverityCritical,
	FeatureVersion: firstFeatureVersion,
	SubjectFields:  []string{"node", "pool", "tenant", "namespace", "policy", "pod", "claim"},
	Checks: []AnyCheck{Check[WriteView]{
		Holds:       isAlways[WriteView],
		IsCaused:    isAlways[WriteView],
		InSnapshots: SnapshotNever,
		Describe: func(w WriteView, evidence *api.Evidence) {
			evidence.Summary = w.FormatName() + " was written on behalf of a tenant that did not own it"
		},
		DescribeViolation: func(w WriteView, evidence *api.Evidence) {
			writer, owner, kind := w.GetWrite()
			evidence.Tenants = []string{writer, owner}
			evidence.Summary = FormatTenant(writer) + " wrote " + w.FormatName() + ", which belongs to " + FormatTenant(owner)
			evidence.Change = "committed " + kind + " on behalf of " + FormatTenant(writer)
		},
	}},
	Runbook: Runbook{
		Violation: "The action's `tenant` is non-empty and is not, before it, the owner of what it writes. Removing something " +
			"that does not exist writes nothing.\n" +
			"\n" +
			"| Body | Owner that is compared |\n" +
			"|---|---|\n" +
			"| `allocate`, `release`, `bind`, `unbind`, `put_policy`, `delete_policy` | That of the object's namespace |\n" +
			"| `put_namespace`, `delete_namespace` | That of the namespace, if it is known |\n" +
			"| `put_quota` | The quota's tenant |\n" +
			"| `put_node`, `delete_node`, `put_pool`, `delete_pool` | The tenant that it is dedicated to, if any. While an earlier `cross-tenant-write` " +
			"of it has not cleared, the tenant that it was dedicated to before that write, so that a writer cannot make itself the owner. |\n" +
			"\n" +
			"On Kubernetes no action has a `tenant`. There the [audit stream](../guides/audit.md) opens incidents of this rule, without an alert.",
		Check: "the actor's credentials and permissions, and its other writes: `plimsoll alerts --actor NAME`.",
		Fix:   "undo the write.",
		Clears: "for a pod or claim when it is gone. For any other object it clears when the object is gone, its " +
			"owner or the platform writes it, or a snapshot states it differently (a node or pool: with another dedication).",
	},
})
