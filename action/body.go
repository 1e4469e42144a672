package action

// Body is a pointer to one of the body types of this file.
type Body interface{ Kind() Kind }

// PutNamespace creates or replaces a namespace. An empty Tenant makes it a system namespace.
type PutNamespace struct {
	Name   string
	Tenant string
	Labels Labels
}

// PutNode creates or replaces a node. A non-empty Tenant dedicates it.
type PutNode struct {
	Name     string
	Tenant   string
	Capacity Amounts
	Labels   Labels
	Units    Units
}

// PutPool publishes the whole inventory of a device pool. A non-empty Tenant dedicates it.
type PutPool struct {
	Name   string
	Tenant string
	// Node is the node that hosts the pool, for display and filters only.
	Node     string
	Counters Amounts
	Devices  []Device
	// Units covers pool counters and device capacities.
	Units Units
}

// Device is one allocatable device of a pool.
type Device struct {
	Name      string
	Consumes  Amounts
	Capacity  Amounts
	Shareable bool
}

// PutPolicy creates or replaces a network policy.
type PutPolicy struct {
	Namespace      string
	Name           string
	FromNamespaces []Selector
	AllPods        bool
	Public         bool
}

// PutQuota replaces the limits of a tenant.
type PutQuota struct {
	Tenant string
	Limits Amounts
	Units  Units
}

// DeleteNamespace deletes a namespace.
type DeleteNamespace struct{ Name string }

// DeleteNode deletes a node.
type DeleteNode struct{ Name string }

// DeletePool deletes a device pool.
type DeletePool struct{ Name string }

// DeletePolicy deletes a network policy.
type DeletePolicy struct{ Namespace, Name string }

// Allocate states the devices of a claim.
type Allocate struct {
	Claim     string
	Namespace string
	// Name is the object name of the claim, for display only.
	Name    string
	Devices []Entry
}

// Entry is one device that a claim names.
type Entry struct {
	Pool    string
	Device  string
	Amounts Amounts
	Admin   bool
}

// Release removes a claim.
type Release struct{ Claim string }

// Bind states the node, requests and claims of a pod.
type Bind struct {
	Pod       string
	Namespace string
	// Name is the object name of the pod, for display only.
	Name     string
	Node     string
	Requests Amounts
	Claims   []string
	// Admitted reports that the node itself granted Requests, possibly from capacity whose release commits later.
	Admitted bool
}

// Unbind removes a pod.
type Unbind struct{ Pod string }

// Snapshot is part Part, counted from 0, of the Parts parts of a cluster's whole state.
type Snapshot struct {
	Part  int
	Parts int
	// Objects holds Put*, Allocate and Bind bodies.
	Objects []Body
	// Coverage lists what the source cannot observe. The union over all parts holds until the next snapshot.
	Coverage []CoverageGap
}

// CoverageGap is something that a source cannot observe in its cluster.
type CoverageGap struct {
	Reason string `json:"reason"`
	// Rules names the rules that cannot be judged as a result. They raise no alert in the cluster.
	Rules []string `json:"rules,omitempty"`
}

// Heartbeat says that the source is caught up and that its newest action is Action.Version.
type Heartbeat struct{}
