package action

// Body is a pointer to one of the types that kindTable lists.
type Body interface{ Kind() Kind }

// PutNamespace creates or replaces a namespace. Without Tenant and Adoptable it is the platform's, and trusted.
type PutNamespace struct {
	Name   string
	Tenant string
	Labels Labels
	// System marks a namespace that must never have an owner. A Tenant beside it is a violation, and has no effect.
	System bool
	// Adoptable marks a namespace that has no owner yet. Its pods are not trusted, and they take its first owner.
	Adoptable bool
}

// PutNode creates or replaces a node. A non-empty Tenant dedicates it.
type PutNode struct {
	Name     string
	Tenant   string
	Capacity Amounts
	Labels   Labels
	Units    Units
	// UID tells a node from an earlier one of the same name.
	UID string
	// Retained lists resources that Capacity omits for the time being. They keep their former limit.
	Retained []string
}

// PutPool publishes the whole inventory of a device pool. A non-empty Tenant dedicates it.
type PutPool struct {
	Name   string
	Tenant string
	// Node is the node that hosts the pool.
	Node     string
	Counters Amounts
	Devices  []Device
	// Units covers pool counters and device capacities.
	Units Units
	// Retain keeps the pool in force after its deletion, until it is put again or Node is deleted.
	Retain bool
	// Incomplete says that the inventory cannot be stated now. The last one stays in force, with its tenant.
	Incomplete bool
	// Continued adds its lists to the preceding body of a snapshot or transaction. See JoinPool.
	Continued bool
	// Partial keeps the counters, units and devices that the pool lists and this body does not, apart from DroppedCounters and
	// DroppedDevices. A name that is both dropped and listed is listed.
	Partial                         bool
	DroppedCounters, DroppedDevices []string
	// Provisional says that the source lacks some parts of the pool. An empty Tenant then keeps the former one.
	Provisional bool
}

// Device is one allocatable device of a pool.
type Device struct {
	Name string
	// UUID identifies the hardware, whatever its name.
	UUID string
	// ParentUUID is the UUID of the device of which this one is a partition. It has no effect without UUID.
	ParentUUID string
	Consumes   Amounts
	Capacity   Amounts
	Shareable  bool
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
	// Exclusive takes the whole device even if it is shareable.
	Exclusive bool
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
	// Ungranted reports that Requests may include an increase that the node has not granted: no amount of a live pod rises.
	Ungranted bool
	// Existing reports that the pod was using Requests before the source could state them. They break no capacity rule.
	Existing bool
	// Infrastructure marks a pod that belongs on every node, a dedicated one too.
	Infrastructure bool
	Ingress        Ingress
	// Workload names the controller of the pod, such as "Deployment/web".
	Workload string
	// HostAccess names the ways in which the pod reaches its node, such as "hostNetwork".
	HostAccess []string
	// Tentative says that the pod exists, but that the source cannot tell whether it occupies Node. The body changes nothing, so
	// a snapshot keeps such a pod only if it is live.
	Tentative bool
	// Unreported says that Requests may omit what the node has granted: no amount of a live pod falls.
	Unreported bool
	// UnchargedRequests are compared with no node or quota. Own rules and fleet limits read them as further Requests.
	UnchargedRequests Amounts
}

// Ingress says whether a pod needs an all_pods policy. If it is empty, its namespace needs one as a whole.
type Ingress string

// The values of Bind.Ingress.
const (
	IngressOpen   Ingress = "open"   // the pod is reachable, and no narrower policy selects it
	IngressClosed Ingress = "closed" // the pod is unreachable or has other protection
)

// Reject says that a node refused a scheduled pod for lack of Resource. It changes no state.
type Reject struct {
	Pod       string
	Namespace string
	// Name is the object name of the pod, for display only.
	Name     string
	Node     string
	Resource string
}

// PutRoleBinding creates or replaces a grant to service accounts. An empty Namespace makes it cluster-wide.
type PutRoleBinding struct {
	Namespace string
	Name      string
	// Role is for display only.
	Role string
	// SubjectNamespaces lists the namespaces of the service accounts.
	SubjectNamespaces []string
	// AllNamespaces reports that the subjects include the service accounts of every namespace.
	AllNamespaces bool
	// Permissions, unless it is empty, lists what the role permits. Each is comma-separated verbs and up to four fields that name
	// their target, separated by spaces. A verb or field "*" covers any other.
	Permissions []string
}

// DeleteRoleBinding deletes a role binding.
type DeleteRoleBinding struct{ Namespace, Name string }

// Unbind removes a pod.
type Unbind struct{ Pod string }

// Snapshot is part Part, counted from 0, of the Parts parts of a cluster's whole state.
type Snapshot struct {
	Part  int
	Parts int
	// Objects holds Put*, Allocate and Bind bodies.
	Objects []Body
	// Coverage lists what the source cannot observe. The union over all parts holds until it is replaced.
	Coverage []CoverageGap
	// Identity tells the cluster from another that is given the same name.
	Identity string
	// OmittedSources lists each PutCounter.Source and PutCharges.Source that could not be read. Their counters, with the charges
	// on them, and their holders are kept. The union over all parts applies.
	OmittedSources []string
	// Upload is equal in all parts, and differs if the same version is sent again with other parts. It may be empty.
	Upload string
}

// Transaction is part Part, counted from 0, of the Parts parts of one commit that makes several changes.
type Transaction struct {
	Part  int
	Parts int
	// Changes holds bodies of any kind but Snapshot, Transaction and Heartbeat, in the order in which they apply.
	Changes []Body
	// Upload is as in Snapshot.
	Upload string
}

// PutCoverage replaces the coverage gaps of the cluster.
type PutCoverage struct{ Gaps []CoverageGap }

// CoverageGap is something that a source cannot observe in its cluster.
type CoverageGap struct {
	Reason string `json:"reason"`
	// Rules names the rules that cannot be evaluated as a result. They raise no alert in the cluster.
	// An element from FormatPartialRule switches nothing off, but also counts as a loss of coverage.
	Rules []string `json:"rules,omitempty"`
}

// Heartbeat says that the source is caught up and that its newest action is Action.Version.
type Heartbeat struct {
	// Identity is as in Snapshot.
	Identity string
}
