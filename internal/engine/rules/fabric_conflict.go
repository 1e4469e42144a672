package rules

import (
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

var _ = register(Rule{
	Name:           api.RuleFabricConflict,
	Severity:       api.SeverityCritical,
	FeatureVersion: int(feature.IdentityHolds),
	SubjectFields:  []string{"family", "counter"},
	// A controller can report a new member before the end of the previous one.
	PageAfter: 5 * time.Second,
	Checks:    []AnyCheck{newConflictCheck(action.FamilyFabric)},
	Runbook: Runbook{
		Violation: "An action gives a holder a hold on a counter of the family `fabric` that then has two or more holders, not all " +
			"of them shared. In Kubernetes each holder is a tenant, and the counter is a secondary network, an InfiniBand " +
			"partition, an IMEX channel or a ComputeDomain. No network policy applies within those.",
		Check: "the object that each holder names. For a pod, read its annotation `k8s.v1.cni.cncf.io/network-status` and " +
			"`kubectl get network-attachment-definitions -A -o yaml`. For a claim, read `kubectl get resourceclaim CLAIM -o yaml`.",
		Fix: "delete the newer tenant's pods. Then turn on Multus' `namespaceIsolation`, or give each tenant a partition key or " +
			"a ComputeDomain of its own.",
		Clears: "when it has at most one holder, or only shared holds.",
	},
})
