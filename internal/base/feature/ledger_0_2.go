package feature

// The changes that release 0.2.0 made to the ledger. Without them, state and verdicts are those of release 0.1.0.
const (
	// SnapshotRules lets a snapshot violate the checks that have SnapshotIfGated, and compares its conditions with the earlier
	// ones by their whole subject. Otherwise a violation in a lost window is hidden by an older one that shares some fields.
	SnapshotRules Gate = Release020
	// SnapshotReleases records the claims that a snapshot releases or shrinks, because their pods can outlive the lost window.
	SnapshotReleases Gate = Release020
	// SnapshotNamespaceRemoval forgets an unlisted namespace before the rules run, because it need not have existed together
	// with any object that the snapshot adds.
	SnapshotNamespaceRemoval Gate = Release020
	// UncoveredObjectsKept keeps the claims, devices and policies that a source with a coverage gap cannot list, because
	// their absence from its snapshot is no deletion.
	UncoveredObjectsKept Gate = Release020
	// LastingForeignWrites keeps the finding of a cross-tenant write of a namespace, policy or quota through a snapshot that
	// only restates the object, because such a snapshot repairs nothing.
	LastingForeignWrites Gate = Release020
	// DedicatedScopeWrites checks the writes of a dedicated node or pool, which belongs to a tenant as a namespace does.
	DedicatedScopeWrites Gate = Release020
	// NamespaceTransfers reports an unprotected namespace again after its owner changes or its exception ends, because the
	// earlier report reached another tenant or nobody.
	NamespaceTransfers Gate = Release020
	// ResizedShares treats an entry whose amounts change as the same hold, because its pods keep the device.
	ResizedShares Gate = Release020
	// ListedClaimGrants judges a pod by what a listed claim grants it, admin access included, because the pod uses the
	// devices whoever allocated the claim.
	ListedClaimGrants Gate = Release020
	// PersistentReleases keeps a claim's release in use until the claim regains what it lost, because a later allocation of
	// other devices does not stop its pods.
	PersistentReleases Gate = Release020
	// PostponedRemovals keeps the devices of a claim in use until its last allocate in a transaction, because a new hold
	// would freeze a cost and a UUID that its pods do not have.
	PostponedRemovals Gate = Release020
	// TransactionPodChanges orders the pod changes of a transaction with its changes of units, because a request has the
	// unit that was in force when it was stated.
	TransactionPodChanges Gate = Release020
	// UnitConversion converts charges and baselines when a counter changes its unit, so that they keep their meaning.
	UnitConversion Gate = Release020
	// CounterRenames moves charges to the new name of a counter or capacity, because no allocation is compared with the old one.
	CounterRenames Gate = Release020
	// UncheckedRequests marks the requests of a pod on an unknown node, so that the node's first publication judges them.
	UncheckedRequests Gate = Release020
	// OversizedRequests reports a request that alone exceeds the limit of a replaced node, because no predecessor's pods explain it.
	OversizedRequests Gate = Release020
	// FallingBaselines lowers the baseline of an idle counter with its limit, and judges a raise of the limit against it.
	// Otherwise the highest limit ever published hides each later inflation.
	FallingBaselines Gate = Release020
)
