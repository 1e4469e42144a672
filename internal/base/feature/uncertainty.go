package feature

// UncertainVerdicts lets a check state that its input fits both a safe history and a violation. Without it, the ledger
// selects one of them, and so either misses a page or alerts without saying that the alert can be false.
const UncertainVerdicts Gate = Release030

// The corrections of the ledger's verdicts in release 0.3.0.
const (
	// WideGrants sums the amounts of a claim's entries in 128 bits, because a saturated sum hides a loss.
	WideGrants Gate = Release030
	// WithdrawnGrants counts the loss of an amount whose capacity is withdrawn and not renamed, because the capacity can return.
	WithdrawnGrants Gate = Release030
	// RaisesFromZero judges a raise of a limit that was published as 0, because it hides an over-commit as any other raise does.
	RaisesFromZero Gate = Release030
	// ReturningCapacities infers no rename to a capacity that shares still charge under its own name.
	ReturningCapacities Gate = Release030
	// UnorderedSnapshotRequests ignores the order in which a snapshot lists the pods of an unknown node, because it has no meaning.
	UnorderedSnapshotRequests Gate = Release030
	// AdoptedKeptClaims evaluates each claim that a snapshot adopts, because one that a coverage gap keeps is not restated.
	AdoptedKeptClaims Gate = Release030
	// SharedReturnedNodes ends the host-access exemption on a returned node whenever another tenant's pod is there, and not
	// only at that pod's bind, which can precede its tenant or the node's return.
	SharedReturnedNodes Gate = Release030
)

// UncertainErasures lets a source state that it only infers whether a volume was erased, and keeps the volume's former tenants
// then. Forgetting them would hide that the next tenant reads their data.
const UncertainErasures Gate = Release030
