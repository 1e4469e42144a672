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
