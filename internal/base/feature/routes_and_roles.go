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
