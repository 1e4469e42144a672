package rules

import (
	"cmp"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

var _ = register(Rule{
	Name:           api.RuleHostAccess,
	Severity:       api.SeverityCritical,
	FeatureVersion: secondFeatureVersion,
	SubjectFields:  []string{"tenant", "namespace", "workload", "pod"},
	Checks:         []AnyCheck{newHostAccessCheck(SharedNode, "node")},
	Runbook: Runbook{
		Violation: "An action gives a pod in a tenant's namespace `host_access` on a node that is not dedicated to that " +
			"tenant: it binds the pod, adds a kind of access, changes the owner of the namespace, or ends the " +
			"dedication. The subject is the pod's `workload`, if it has one. An [adoption](ledger.md#adoption) is " +
			"exempt, and so are the pods that a deleted node finds when it returns without its dedication, until a pod " +
			"of another tenant is bound there.",
		Check:  "why admission allowed the pod. It can reach every other pod on its node.",
		Fix:    "delete the workload, enforce a Pod Security level on the namespace, and treat the node as exposed.",
		Clears: "when the workload has no such pod.",
	},
})

// maxNamedAccess bounds the kinds of access that a summary names.
const maxNamedAccess = 8

// newHostAccessCheck returns the check of the pods on one kind of node, which its summary calls nodeNoun.
func newHostAccessCheck(kind NodeKind, nodeNoun string) Check[WorkloadView] {
	return Check[WorkloadView]{
		Holds:       func(w WorkloadView) bool { return w.CountPods(kind) > 0 },
		IsCaused:    func(w WorkloadView) bool { return w.IsWidened(kind) },
		InSnapshots: SnapshotAsUsual,
		Describe: func(w WorkloadView, evidence *api.Evidence) {
			pod, access := w.DescribePods(kind, evidence)
			evidence.Summary = cmp.Or(evidence.Subject.Workload, "pod "+cmp.Or(pod.Name, pod.Pod)) + " in " + pod.Namespace + " of " + FormatTenant(pod.Tenant) +
				" has host access on " + nodeNoun + " " + evidence.Node + ": " + strings.Join(access[:min(len(access), maxNamedAccess)], ", ")
		},
	}
}
