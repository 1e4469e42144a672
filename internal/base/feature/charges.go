package feature

const (
	// BlockFormat5 admits the action fields that a node of release 0.2.0 cannot decode.
	BlockFormat5 Gate = Release030
	// UnchargedRequests makes the agent state the requests that it does not charge to a node, for own rules and fleet limits.
	UnchargedRequests Gate = Release030
	// KeptCharges makes the agent state what it does not know: the pod, record and source of a holder, tentative binds, and the
	// sources that a snapshot omits. Before it, an edited annotation or an unreadable kind lowered a charge.
	KeptCharges Gate = Release030
	// FixedCardCounters makes the counters that a pod charges depend on no other pod, node label or health. Before it, such a
	// change moved charges to a counter that had no baseline and no incident.
	FixedCardCounters Gate = Release030
)

const (
	// NestedVolumes makes a volume conflict with the volumes whose path it contains.
	NestedVolumes Gate = Release030
	// InlineVolumes makes the agent state the network storage that a pod mounts without a PersistentVolume.
	InlineVolumes Gate = Release030
	// ProvisionalPools lets a provisional pool keep the devices of its missing parts in a snapshot, and the dedication that it had
	// before its deletion.
	ProvisionalPools Gate = Release030
)
