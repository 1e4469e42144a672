package feature

// The gates from which nothing that a tenant writes exempts it, or sets a value for another tenant.
const (
	// OperatorExemptions ignores the annotation plimsoll.io/public on a tenant's policy.
	OperatorExemptions Gate = Release031
	// ProtectedAnnotations ignores an edit of a running pod's VPC, and a change of the managedFields that attribute its network
	// status to Multus. It adds retained values.
	ProtectedAnnotations Gate = Release031
	// TenantMemoryFactors infers HAMi's memoryFactor for a pod only from the pods of its own tenant.
	TenantMemoryFactors Gate = Release031
	// RecordedClaimQueues gives the holder of a claim in Volcano's queues a record, so that a snapshot ends none of its charges.
	RecordedClaimQueues Gate = Release031
	// FairRetention drops the retained values of the tenant that has the most, and not the newest of any tenant.
	FairRetention Gate = Release031
	// BoundedEgress keeps the cost of a tenant's egress rules from the namespaces that they do not affect.
	BoundedEgress Gate = Release031
)
