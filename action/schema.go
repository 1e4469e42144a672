package action

import (
	"iter"
	"strings"
)

// A schema lists the fields of one message type. Validation and all three encodings are driven by it.
//
// A field's Protocol Buffers number is its index plus 1, and blocks store fields in this order: a new field goes
// at the end of its schema and needs a new block format version.
type schema []field

// field describes one field of a message.
type field struct {
	name  string
	flags fieldFlags
	// locate returns a pointer to the field, given a pointer to the message.
	locate func(message any) any
}

type fieldFlags uint8

const (
	optional fieldFlags = 0
	required fieldFlags = 1 << iota // a string that must not be empty
	positive                        // an integer that must not be 0 when it is stated
	unitMap                         // labels whose values are display units
)

// Field types that have an encoding of their own.
type (
	versionField     int64
	timeField        int64
	prevVersionField Action // defaults to, and is stored relative to, Version
)

// absent marks a version that the input has not stated.
const absent = -1

// isDefault reports whether an encoding can omit the field.
func (f *prevVersionField) isDefault() bool {
	return f.PrevVersion == f.Version-1 || (*Action)(f).IsHeartbeat()
}

var actionSchema = schema{
	{"cluster", required, func(m any) any { return &m.(*Action).Cluster }},
	{"version", optional, func(m any) any { return (*versionField)(&m.(*Action).Version) }},
	{"prev_version", optional, func(m any) any { return (*prevVersionField)(m.(*Action)) }},
	{"time", optional, func(m any) any { return (*timeField)(&m.(*Action).Time) }},
	{"actor", optional, func(m any) any { return &m.(*Action).Actor }},
	{"tenant", optional, func(m any) any { return &m.(*Action).Tenant }},
	{"actor_inferred", optional, func(m any) any { return &m.(*Action).ActorInferred }},
}

var bodySchemas = [...]schema{
	KindPutNamespace: {
		{"name", required, func(m any) any { return &m.(*PutNamespace).Name }},
		{"tenant", optional, func(m any) any { return &m.(*PutNamespace).Tenant }},
		{"labels", optional, func(m any) any { return &m.(*PutNamespace).Labels }},
	},
	KindPutNode: {
		{"name", required, func(m any) any { return &m.(*PutNode).Name }},
		{"tenant", optional, func(m any) any { return &m.(*PutNode).Tenant }},
		{"capacity", optional, func(m any) any { return &m.(*PutNode).Capacity }},
		{"labels", optional, func(m any) any { return &m.(*PutNode).Labels }},
		{"units", unitMap, func(m any) any { return &m.(*PutNode).Units }},
	},
	KindPutPool: {
		{"name", required, func(m any) any { return &m.(*PutPool).Name }},
		{"tenant", optional, func(m any) any { return &m.(*PutPool).Tenant }},
		{"node", optional, func(m any) any { return &m.(*PutPool).Node }},
		{"counters", optional, func(m any) any { return &m.(*PutPool).Counters }},
		{"devices", optional, func(m any) any { return &m.(*PutPool).Devices }},
		{"units", unitMap, func(m any) any { return &m.(*PutPool).Units }},
	},
	KindPutPolicy: {
		{"namespace", required, func(m any) any { return &m.(*PutPolicy).Namespace }},
		{"name", required, func(m any) any { return &m.(*PutPolicy).Name }},
		{"all_pods", optional, func(m any) any { return &m.(*PutPolicy).AllPods }},
		{"from_namespaces", optional, func(m any) any { return &m.(*PutPolicy).FromNamespaces }},
		{"public", optional, func(m any) any { return &m.(*PutPolicy).Public }},
	},
	KindPutQuota: {
		{"tenant", required, func(m any) any { return &m.(*PutQuota).Tenant }},
		{"limits", optional, func(m any) any { return &m.(*PutQuota).Limits }},
		{"units", unitMap, func(m any) any { return &m.(*PutQuota).Units }},
	},
	KindDeleteNamespace: {
		{"name", required, func(m any) any { return &m.(*DeleteNamespace).Name }},
	},
	KindDeleteNode: {
		{"name", required, func(m any) any { return &m.(*DeleteNode).Name }},
	},
	KindDeletePool: {
		{"name", required, func(m any) any { return &m.(*DeletePool).Name }},
	},
	KindDeletePolicy: {
		{"namespace", required, func(m any) any { return &m.(*DeletePolicy).Namespace }},
		{"name", required, func(m any) any { return &m.(*DeletePolicy).Name }},
	},
	KindAllocate: {
		{"claim", required, func(m any) any { return &m.(*Allocate).Claim }},
		{"namespace", required, func(m any) any { return &m.(*Allocate).Namespace }},
		{"name", optional, func(m any) any { return &m.(*Allocate).Name }},
		{"devices", optional, func(m any) any { return &m.(*Allocate).Devices }},
	},
	KindRelease: {
		{"claim", required, func(m any) any { return &m.(*Release).Claim }},
	},
	KindBind: {
		{"pod", required, func(m any) any { return &m.(*Bind).Pod }},
		{"namespace", required, func(m any) any { return &m.(*Bind).Namespace }},
		{"name", optional, func(m any) any { return &m.(*Bind).Name }},
		{"node", required, func(m any) any { return &m.(*Bind).Node }},
		{"requests", optional, func(m any) any { return &m.(*Bind).Requests }},
		{"claims", required, func(m any) any { return &m.(*Bind).Claims }},
		{"admitted", optional, func(m any) any { return &m.(*Bind).Admitted }},
	},
	KindUnbind: {
		{"pod", required, func(m any) any { return &m.(*Unbind).Pod }},
	},
	KindSnapshot: {
		{"part", optional, func(m any) any { return &m.(*Snapshot).Part }},
		{"parts", positive, func(m any) any { return &m.(*Snapshot).Parts }},
		{"objects", optional, func(m any) any { return &m.(*Snapshot).Objects }},
		{"coverage", optional, func(m any) any { return &m.(*Snapshot).Coverage }},
	},
	KindHeartbeat: {},
}

var deviceSchema = schema{
	{"name", required, func(m any) any { return &m.(*Device).Name }},
	{"consumes", optional, func(m any) any { return &m.(*Device).Consumes }},
	{"shareable", optional, func(m any) any { return &m.(*Device).Shareable }},
	{"capacity", optional, func(m any) any { return &m.(*Device).Capacity }},
}

var entrySchema = schema{
	{"pool", required, func(m any) any { return &m.(*Entry).Pool }},
	{"device", required, func(m any) any { return &m.(*Entry).Device }},
	{"amounts", optional, func(m any) any { return &m.(*Entry).Amounts }},
	{"admin", optional, func(m any) any { return &m.(*Entry).Admin }},
}

var selectorSchema = schema{
	{"match_labels", optional, func(m any) any { return &m.(*Selector).MatchLabels }},
	{"match_expressions", optional, func(m any) any { return &m.(*Selector).MatchExpressions }},
}

var expressionSchema = schema{
	{"key", required, func(m any) any { return &m.(*Expression).Key }},
	{"operator", required, func(m any) any { return (*string)(&m.(*Expression).Operator) }},
	{"values", optional, func(m any) any { return &m.(*Expression).Values }},
}

var coverageGapSchema = schema{
	{"reason", required, func(m any) any { return &m.(*CoverageGap).Reason }},
	{"rules", required, func(m any) any { return &m.(*CoverageGap).Rules }},
}

// findField returns the index of the field called name, or -1.
func (s schema) findField(name string) int {
	for index := range s {
		if s[index].name == name {
			return index
		}
	}
	return -1
}

// snakeCaseNames maps the lowerCamelCase spelling of every field and body to its name.
var snakeCaseNames = func() map[string]string {
	names := map[string]string{}
	addName := func(name string) {
		words := strings.Split(name, "_")
		for index, word := range words[1:] {
			words[index+1] = strings.ToUpper(word[:1]) + word[1:]
		}
		if len(words) > 1 {
			names[strings.Join(words, "")] = name
		}
	}
	for _, name := range kindNames {
		addName(name)
	}
	for _, fields := range append(bodySchemas[:], actionSchema, deviceSchema, entrySchema, selectorSchema, expressionSchema, coverageGapSchema) {
		for _, f := range fields {
			addName(f.name)
		}
	}
	return names
}()

// applyDefaults fills the fields that a decoder left absent.
func (a *Action) applyDefaults() {
	if a.PrevVersion == absent {
		a.PrevVersion = a.Version - 1
	}
}

// getMessage returns the schema and address of message index of the list that pointer locates, and the list's
// length. The address is nil past the end of the list.
func getMessage(pointer any, index int) (fields schema, message any, length int) {
	switch list := pointer.(type) {
	case *[]Entry:
		return entrySchema, getElement(*list, index), len(*list)
	case *[]Device:
		return deviceSchema, getElement(*list, index), len(*list)
	case *[]Selector:
		return selectorSchema, getElement(*list, index), len(*list)
	case *[]Expression:
		return expressionSchema, getElement(*list, index), len(*list)
	default:
		gaps := *pointer.(*[]CoverageGap)
		return coverageGapSchema, getElement(gaps, index), len(gaps)
	}
}

func getElement[T any](list []T, index int) any {
	if index >= len(list) {
		return nil
	}
	return &list[index]
}

// iterateMessages yields the schema and address of each message of the list that pointer locates.
func iterateMessages(pointer any) iter.Seq2[schema, any] {
	return func(yield func(schema, any) bool) {
		for index := 0; ; index++ {
			if fields, message, _ := getMessage(pointer, index); message == nil || !yield(fields, message) {
				return
			}
		}
	}
}

// countMessages returns the length of the list that pointer locates.
func countMessages(pointer any) int {
	_, _, length := getMessage(pointer, 0)
	return length
}
