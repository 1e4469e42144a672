package action

import (
	"fmt"
	"unsafe"
)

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
	}
}, nil)

// objectSchema describes an object of a snapshot, which has only a body.
var objectSchema = &schema{}

var bodySchemas = [...]*schema{
	KindPutNamespace: defineSchema(func(m *PutNamespace) []field {
		return []field{
			newField("name", required, &m.Name),
			newField("tenant", optional, &m.Tenant),
			newField("labels", optional, &m.Labels),
		}
	}, nil),
	KindPutNode: defineSchema(func(m *PutNode) []field {
		return []field{
			newField("name", required, &m.Name),
			newField("tenant", optional, &m.Tenant),
			newField("capacity", optional, &m.Capacity),
			newField("labels", optional, &m.Labels),
			newField("units", unitMap, &m.Units),
		}
	}, nil),
	KindPutPool: defineSchema(func(m *PutPool) []field {
		return []field{
			newField("name", required, &m.Name),
			newField("tenant", optional, &m.Tenant),
			newField("node", optional, &m.Node),
			newField("counters", optional, &m.Counters),
			newMessagesField("devices", &m.Devices, deviceSchema, func(a *arena) *slab[Device] { return &a.devices }),
			newField("units", unitMap, &m.Units),
		}
	}, checkDeviceNames),
	KindPutPolicy: defineSchema(func(m *PutPolicy) []field {
		return []field{
			newField("namespace", required, &m.Namespace),
			newField("name", required, &m.Name),
			newField("all_pods", optional, &m.AllPods),
			newMessagesField("from_namespaces", &m.FromNamespaces, selectorSchema, func(a *arena) *slab[Selector] { return &a.selectors }),
			newField("public", optional, &m.Public),
		}
	}, nil),
	KindPutQuota: defineSchema(func(m *PutQuota) []field {
		return []field{
			newField("tenant", required, &m.Tenant),
			newField("limits", optional, &m.Limits),
			newField("units", unitMap, &m.Units),
		}
	}, nil),
	KindDeleteNamespace: defineSchema(func(m *DeleteNamespace) []field {
		return []field{newField("name", required, &m.Name)}
	}, nil),
	KindDeleteNode: defineSchema(func(m *DeleteNode) []field {
		return []field{newField("name", required, &m.Name)}
	}, nil),
	KindDeletePool: defineSchema(func(m *DeletePool) []field {
		return []field{newField("name", required, &m.Name)}
	}, nil),
	KindDeletePolicy: defineSchema(func(m *DeletePolicy) []field {
		return []field{
			newField("namespace", required, &m.Namespace),
			newField("name", required, &m.Name),
		}
	}, nil),
	KindAllocate: defineSchema(func(m *Allocate) []field {
		return []field{
			newField("claim", required, &m.Claim),
			newField("namespace", required, &m.Namespace),
			newField("name", optional, &m.Name),
			newMessagesField("devices", &m.Devices, entrySchema, func(a *arena) *slab[Entry] { return &a.entries }),
		}
	}, nil),
	KindRelease: defineSchema(func(m *Release) []field {
		return []field{newField("claim", required, &m.Claim)}
	}, nil),
	KindBind: defineSchema(func(m *Bind) []field {
		return []field{
			newField("pod", required, &m.Pod),
			newField("namespace", required, &m.Namespace),
			newField("name", optional, &m.Name),
			newField("node", required, &m.Node),
			newField("requests", optional, &m.Requests),
			newField("claims", required, &m.Claims),
			newField("admitted", optional, &m.Admitted),
		}
	}, nil),
	KindUnbind: defineSchema(func(m *Unbind) []field {
		return []field{newField("pod", required, &m.Pod)}
	}, nil),
	KindSnapshot: defineSchema(func(m *Snapshot) []field {
		return []field{
			newField("part", optional, &m.Part),
			newField("parts", positive, &m.Parts),
			newField("objects", optional, &m.Objects),
			newMessagesField("coverage", &m.Coverage, coverageGapSchema, func(a *arena) *slab[CoverageGap] { return &a.gaps }),
		}
	}, normalizeParts),
	KindHeartbeat: defineSchema(func(*Heartbeat) []field { return nil }, nil),
}

var deviceSchema = defineSchema(func(m *Device) []field {
	return []field{
		newField("name", required, &m.Name),
		newField("consumes", optional, &m.Consumes),
		newField("shareable", optional, &m.Shareable),
		newField("capacity", optional, &m.Capacity),
	}
}, nil)

var entrySchema = defineSchema(func(m *Entry) []field {
	return []field{
		newField("pool", required, &m.Pool),
		newField("device", required, &m.Device),
		newField("amounts", optional, &m.Amounts),
		newField("admin", optional, &m.Admin),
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

// inspectBody returns the schema and the address of body.
func inspectBody(body Body) (*schema, unsafe.Pointer) {
	switch message := body.(type) {
	case *PutNamespace:
		return bodySchemas[KindPutNamespace], unsafe.Pointer(message)
	case *PutNode:
		return bodySchemas[KindPutNode], unsafe.Pointer(message)
	case *PutPool:
		return bodySchemas[KindPutPool], unsafe.Pointer(message)
	case *PutPolicy:
		return bodySchemas[KindPutPolicy], unsafe.Pointer(message)
	case *PutQuota:
		return bodySchemas[KindPutQuota], unsafe.Pointer(message)
	case *DeleteNamespace:
		return bodySchemas[KindDeleteNamespace], unsafe.Pointer(message)
	case *DeleteNode:
		return bodySchemas[KindDeleteNode], unsafe.Pointer(message)
	case *DeletePool:
		return bodySchemas[KindDeletePool], unsafe.Pointer(message)
	case *DeletePolicy:
		return bodySchemas[KindDeletePolicy], unsafe.Pointer(message)
	case *Allocate:
		return bodySchemas[KindAllocate], unsafe.Pointer(message)
	case *Release:
		return bodySchemas[KindRelease], unsafe.Pointer(message)
	case *Bind:
		return bodySchemas[KindBind], unsafe.Pointer(message)
	case *Unbind:
		return bodySchemas[KindUnbind], unsafe.Pointer(message)
	case *Snapshot:
		return bodySchemas[KindSnapshot], unsafe.Pointer(message)
	case *Heartbeat:
		return bodySchemas[KindHeartbeat], unsafe.Pointer(message)
	}
	panic(fmt.Sprintf("%T is not a body type of package action", body))
}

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
