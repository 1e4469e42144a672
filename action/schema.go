package action

// actionSchema leaves out the body, which every encoding writes after these fields.
var actionSchema = defineSchema(func(m *Action) []field {
	return []field{
		newField("cluster", required, &m.Cluster),
		newInt64Field("version", typeVersion, &m.Version),
		newInt64Field("prev_version", typePrevVersion, &m.PrevVersion),
		newInt64Field("time", typeTime, &m.Time),
		newField("actor", optional, &m.Actor),
		newField("tenant", optional, &m.Tenant),
		newField("actor_inferred", optional, &m.ActorInferred),
		newField("replayed", optional, &m.Replayed),
	}
}, nil)

// objectSchema and changeSchema describe an object of a snapshot and a change of a transaction, which have only a body.
var (
	objectSchema = &schema{container: inSnapshot}
	changeSchema = &schema{container: inTransaction}
)

var putNamespaceSchema = defineSchema(func(m *PutNamespace) []field {
	return []field{
		newField("name", required, &m.Name),
		newField("tenant", optional, &m.Tenant),
		newField("labels", optional, &m.Labels),
		newField("system", sinceFormat4, &m.System),
		newField("adoptable", sinceFormat4, &m.Adoptable),
	}
}, checkNamespace)

var putNodeSchema = defineSchema(func(m *PutNode) []field {
	return []field{
		newField("name", required, &m.Name),
		newField("tenant", optional, &m.Tenant),
		newField("capacity", optional, &m.Capacity),
		newField("labels", optional, &m.Labels),
		newField("units", unitMap, &m.Units),
		newField("uid", sinceFormat4, &m.UID),
		newField("retained", required|sinceFormat4, &m.Retained),
	}
}, checkNode)

var putPoolSchema = defineSchema(func(m *PutPool) []field {
	return []field{
		newField("name", required, &m.Name),
		newField("tenant", optional, &m.Tenant),
		newField("node", optional, &m.Node),
		newField("counters", optional, &m.Counters),
		newMessagesField("devices", &m.Devices, deviceSchema, func(a *arena) *slab[Device] { return &a.devices }),
		newField("units", unitMap, &m.Units),
		newField("retain", sinceFormat4, &m.Retain),
		newField("incomplete", sinceFormat4, &m.Incomplete),
		newField("continued", sinceFormat4, &m.Continued),
		newField("partial", sinceFormat4, &m.Partial),
		newField("dropped_counters", required|sinceFormat4, &m.DroppedCounters),
		newField("dropped_devices", required|sinceFormat4, &m.DroppedDevices),
		newField("provisional", sinceFormat4, &m.Provisional),
	}
}, checkPool)

var putPolicySchema = defineSchema(func(m *PutPolicy) []field {
	return []field{
		newField("namespace", required, &m.Namespace),
		newField("name", required, &m.Name),
		newField("all_pods", optional, &m.AllPods),
		newMessagesField("from_namespaces", &m.FromNamespaces, selectorSchema, func(a *arena) *slab[Selector] { return &a.selectors }),
		newField("public", optional, &m.Public),
	}
}, nil)

var putQuotaSchema = defineSchema(func(m *PutQuota) []field {
	return []field{
		newField("tenant", required, &m.Tenant),
		newField("limits", optional, &m.Limits),
		newField("units", unitMap, &m.Units),
	}
}, nil)

var deleteNamespaceSchema = defineSchema(func(m *DeleteNamespace) []field {
	return []field{newField("name", required, &m.Name)}
}, nil)

var deleteNodeSchema = defineSchema(func(m *DeleteNode) []field {
	return []field{newField("name", required, &m.Name)}
}, nil)

var deletePoolSchema = defineSchema(func(m *DeletePool) []field {
	return []field{newField("name", required, &m.Name)}
}, nil)

var deletePolicySchema = defineSchema(func(m *DeletePolicy) []field {
	return []field{
		newField("namespace", required, &m.Namespace),
		newField("name", required, &m.Name),
	}
}, nil)

var allocateSchema = defineSchema(func(m *Allocate) []field {
	return []field{
		newField("claim", required, &m.Claim),
		newField("namespace", required, &m.Namespace),
		newField("name", optional, &m.Name),
		newMessagesField("devices", &m.Devices, entrySchema, func(a *arena) *slab[Entry] { return &a.entries }),
	}
}, nil)

var releaseSchema = defineSchema(func(m *Release) []field {
	return []field{newField("claim", required, &m.Claim)}
}, nil)

var bindSchema = defineSchema(func(m *Bind) []field {
	return []field{
		newField("pod", required, &m.Pod),
		newField("namespace", required, &m.Namespace),
		newField("name", optional, &m.Name),
		newField("node", required, &m.Node),
		newField("requests", optional, &m.Requests),
		newField("claims", required, &m.Claims),
		newField("admitted", optional, &m.Admitted),
		newField("ungranted", sinceFormat4, &m.Ungranted),
		newField("existing", sinceFormat4, &m.Existing),
		newField("infrastructure", sinceFormat4, &m.Infrastructure),
		newField("ingress", sinceFormat4, &m.Ingress),
		newField("workload", sinceFormat4, &m.Workload),
		newField("host_access", required|sinceFormat4, &m.HostAccess),
		newField("tentative", sinceFormat5, &m.Tentative),
		newField("unreported", sinceFormat5, &m.Unreported),
		newField("uncharged_requests", sinceFormat5, &m.UnchargedRequests),
	}
}, checkIngress)

var unbindSchema = defineSchema(func(m *Unbind) []field {
	return []field{newField("pod", required, &m.Pod)}
}, nil)

var snapshotSchema = defineSchema(func(m *Snapshot) []field {
	return []field{
		newField("part", optional, &m.Part),
		newField("parts", positive, &m.Parts),
		newBodiesField("objects", &m.Objects, objectSchema),
		newMessagesField("coverage", &m.Coverage, coverageGapSchema, func(a *arena) *slab[CoverageGap] { return &a.gaps }),
		newField("identity", sinceFormat4, &m.Identity),
		newField("omitted_sources", required|sinceFormat5, &m.OmittedSources),
		newField("upload", sinceFormat5, &m.Upload),
	}
}, checkSnapshot)

var heartbeatSchema = defineSchema(func(m *Heartbeat) []field {
	return []field{newField("identity", sinceFormat4, &m.Identity)}
}, nil)

var transactionSchema = defineSchema(func(m *Transaction) []field {
	return []field{
		newField("part", optional, &m.Part),
		newField("parts", positive, &m.Parts),
		newBodiesField("changes", &m.Changes, changeSchema),
		newField("upload", sinceFormat5, &m.Upload),
	}
}, checkTransaction)

var putCoverageSchema = defineSchema(func(m *PutCoverage) []field {
	return []field{newMessagesField("gaps", &m.Gaps, coverageGapSchema, func(a *arena) *slab[CoverageGap] { return &a.gaps })}
}, nil)

var putCounterSchema = defineSchema(func(m *PutCounter) []field {
	return []field{
		newField("family", required, &m.Family),
		newField("name", required, &m.Name),
		newField("parent", optional, &m.Parent),
		newField("node", optional, &m.Node),
		newField("limits", optional, &m.Limits),
		newField("lend_limits", optional, &m.LendLimits),
		newField("borrow_limits", optional, &m.BorrowLimits),
		newField("units", unitMap, &m.Units),
		newField("uid", optional, &m.UID),
		newField("source", sinceFormat5, &m.Source),
		newField("unhealthy", sinceFormat5, &m.Unhealthy),
	}
}, checkCounter)

var deleteCounterSchema = defineSchema(func(m *DeleteCounter) []field {
	return []field{
		newField("family", required, &m.Family),
		newField("name", required, &m.Name),
	}
}, func(m *DeleteCounter) error { return m.Family.checkDefinable() })

var putChargesSchema = defineSchema(func(m *PutCharges) []field {
	return []field{
		newField("holder", required, &m.Holder),
		newField("namespace", optional, &m.Namespace),
		newField("name", optional, &m.Name),
		newMessagesField("charges", &m.Charges, chargeSchema, func(a *arena) *slab[Charge] { return &a.charges }),
		newField("draws_from", optional, &m.DrawsFrom),
		newField("existing", optional, &m.Existing),
		newField("admitted", optional, &m.Admitted),
		newField("pod", sinceFormat5, &m.Pod),
		newField("record", sinceFormat5, &m.Record),
		newField("former_record", sinceFormat5, &m.FormerRecord),
		newField("source", sinceFormat5, &m.Source),
	}
}, checkHolder)

var deleteChargesSchema = defineSchema(func(m *DeleteCharges) []field {
	return []field{newField("holder", required, &m.Holder)}
}, nil)

var putRoleBindingSchema = defineSchema(func(m *PutRoleBinding) []field {
	return []field{
		newField("namespace", optional, &m.Namespace),
		newField("name", required, &m.Name),
		newField("role", optional, &m.Role),
		newField("subject_namespaces", required, &m.SubjectNamespaces),
		newField("all_namespaces", optional, &m.AllNamespaces),
		newField("permissions", required|sinceFormat6, &m.Permissions),
	}
}, nil)

var deleteRoleBindingSchema = defineSchema(func(m *DeleteRoleBinding) []field {
	return []field{
		newField("namespace", optional, &m.Namespace),
		newField("name", required, &m.Name),
	}
}, nil)

var rejectSchema = defineSchema(func(m *Reject) []field {
	return []field{
		newField("pod", required, &m.Pod),
		newField("namespace", required, &m.Namespace),
		newField("name", optional, &m.Name),
		newField("node", required, &m.Node),
		newField("resource", required, &m.Resource),
	}
}, nil)

var chargeSchema = defineSchema(func(m *Charge) []field {
	return []field{
		newField("family", required, &m.Family),
		newField("counter", required, &m.Counter),
		newField("amounts", optional, &m.Amounts),
		newField("shared", optional, &m.Shared),
		newField("erases", optional, &m.Erases),
		newField("erasure_uncertain", sinceFormat5, &m.ErasureUncertain),
	}
}, checkCharge)

var deviceSchema = defineSchema(func(m *Device) []field {
	return []field{
		newField("name", required, &m.Name),
		newField("consumes", optional, &m.Consumes),
		newField("shareable", optional, &m.Shareable),
		newField("capacity", optional, &m.Capacity),
		newField("uuid", sinceFormat4, &m.UUID),
		newField("parent_uuid", sinceFormat5, &m.ParentUUID),
	}
}, nil)

var entrySchema = defineSchema(func(m *Entry) []field {
	return []field{
		newField("pool", required, &m.Pool),
		newField("device", required, &m.Device),
		newField("amounts", optional, &m.Amounts),
		newField("admin", optional, &m.Admin),
		newField("exclusive", sinceFormat4, &m.Exclusive),
	}
}, nil)

var selectorSchema = defineSchema(func(m *Selector) []field {
	return []field{
		newField("match_labels", optional, &m.MatchLabels),
		newMessagesField("match_expressions", &m.MatchExpressions, expressionSchema, func(a *arena) *slab[Expression] { return &a.expressions }),
	}
}, nil)

var expressionSchema = defineSchema(func(m *Expression) []field {
	return []field{
		newField("key", required, &m.Key),
		newField("operator", required, &m.Operator),
		newField("values", optional, &m.Values),
	}
}, checkOperator)

var coverageGapSchema = defineSchema(func(m *CoverageGap) []field {
	return []field{
		newField("reason", required, &m.Reason),
		newField("rules", required, &m.Rules),
	}
}, nil)

// amountSchema and labelSchema describe the entries of a Protocol Buffers map.
var amountSchema = defineSchema(func(m *Amount) []field {
	return []field{
		newField("key", required, &m.Name),
		newInt64Field("value", typeAmount, &m.Value),
	}
}, nil)

var labelSchema = defineSchema(func(m *Label) []field {
	return []field{
		newField("key", required, &m.Key),
		newField("value", optional, &m.Value),
	}
}, nil)

// absent marks a version that the input has not stated.
const absent = -1

// hasDefaultPrevVersion reports whether an encoding can omit PrevVersion.
func (a *Action) hasDefaultPrevVersion() bool { return a.PrevVersion == a.Version-1 || a.IsHeartbeat() }

// applyDefaults fills the fields that a decoder left absent.
func (a *Action) applyDefaults() {
	if a.PrevVersion == absent {
		a.PrevVersion = a.Version - 1
	}
}
