package feature

// The gates of the agent's mapping of routes and pod addresses.
const (
	// DefaultBackends checks the spec.defaultBackend of an Ingress.
	DefaultBackends Gate = Release031
	// DottedPaths lets a dot in a path stand for one character, where it used to end the part of the path that is compared.
	DottedPaths Gate = Release031
	// IngressAddresses compares the Ingresses of a class with several load balancers only if their status has a common address.
	IngressAddresses Gate = Release031
	// SandboxAddresses gives a pod no hold on a loopback, link-local or unspecified address, and none after it has lost its sandbox.
	SandboxAddresses Gate = Release031
)

// The gates of role bindings.
const (
	// BlockFormat6 admits the action fields that a node of release 0.3.0 cannot decode.
	BlockFormat6 Gate = Release031
	// RolePermissions has the agent state the permissions of a binding, so that a wider role is a further violation. It also counts
	// the resources of aggregated APIs, and exempts what software publishes to every user.
	RolePermissions Gate = Release031
)

// UnexplainedNodes has a snapshot state a pod as admitted if nothing shows that the binding subresource set its node.
const UnexplainedNodes Gate = Release031

// The gates of the agent's mapping of devices.
const (
	// SetupGaps states a coverage gap for what no rule checks and the followed objects show to be in use.
	SetupGaps Gate = Release031
	// ReplicaDeviceIDs takes the IDs in a pod's status as evidence of time-slicing.
	ReplicaDeviceIDs Gate = Release031
	// AdmittedKAIShares has a snapshot state an admitted share on a card of unknown size as existing.
	AdmittedKAIShares Gate = Release031
	// SharedClaimQueues passes the holder of a claim in Volcano's queues on to another of its pods when one ends.
	SharedClaimQueues Gate = Release031
	// UnlistedShareUnits lets a share above 9.2P of a device whose slice is missing keep its capacity in whole units.
	UnlistedShareUnits Gate = Release031
)
