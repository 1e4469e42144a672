// Package alertcodec encodes and decodes alerts without reflection, because a storm passes tens of thousands of them
// through every node and every reader each second (journal/alert-storms.md).
//
// The Visit functions list the fields once. A Coder turns that list into the JSON line of the feed, or into the binary
// form of a result, which stores each string and each list of tenants once. The order of the fields is part of both formats.
package alertcodec

import (
	"encoding/json"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Field describes a member of a JSON object. The binary form has no names, so the zero value suffices for it.
type Field struct {
	name string
	// isRequired is false for a field that is left out if it is empty.
	isRequired bool
}

func required(name string) Field { return Field{name, true} }

func optional(name string) Field { return Field{name, false} }

// Coder writes the values that it visits, or reads them into zero values. One that writes modifies no value.
type Coder interface {
	VisitText(Field, *string)
	VisitTime(Field, *time.Time)
	VisitFlag(Field, *bool)

	// visitSigned and visitUnsigned return the value that they have read or written.
	visitSigned(field Field, value int64) int64
	visitUnsigned(field Field, value, maxValue uint64) uint64
	visitNumber(Field, *json.Number)
	// visitNames takes the key under which a similar list is likely to have been visited, or "".
	visitNames(field Field, names *[]string, key api.ConditionKey)
	// beginObject reports whether the object is present. In that case endObject follows its fields.
	beginObject(field Field, isPresent bool) bool
	endObject()
	// beginList returns the length, or an estimate of it. length is nilLength for a nil list, and so is the result for one
	// whose elements are not visited.
	beginList(field Field, length int) int
	// hasElement reports whether an element follows at index, in a list for which beginList has returned length.
	hasElement(index, length int) bool
	isReader() bool
}

const nilLength = -1

func getLength[T any](list []T) int {
	if list == nil {
		return nilLength
	}
	return len(list)
}

// VisitList visits a list that is nil after reading if it was empty.
func VisitList[T any](c Coder, list *[]T, visit func(Coder, *T)) { visitList(c, Field{}, list, visit) }

func visitList[T any](c Coder, field Field, list *[]T, visit func(Coder, *T)) {
	length := c.beginList(field, getLength(*list))
	if length == nilLength {
		return
	}
	isReader := c.isReader()
	if isReader {
		*list = make([]T, 0, length)
	}
	for index := 0; c.hasElement(index, length); index++ {
		if isReader {
			var zero T
			*list = append(*list, zero)
		}
		visit(c, &(*list)[index])
	}
}

// visitPointer visits an optional object.
func visitPointer[T any](c Coder, name string, pointer **T, visitFields func(Coder, *T)) {
	if !c.beginObject(optional(name), *pointer != nil) {
		return
	}
	if c.isReader() {
		*pointer = new(T)
	}
	visitFields(c, *pointer)
	c.endObject()
}

// VisitInteger visits a signed integer.
func VisitInteger[T int | int64](c Coder, field Field, number *T) {
	if value := T(c.visitSigned(field, int64(*number))); value != *number {
		*number = value
	}
}

func visitUnsigned[T uint32 | uint64](c Coder, field Field, number *T) {
	if value := T(c.visitUnsigned(field, uint64(*number), uint64(^T(0)))); value != *number {
		*number = value
	}
}

// elementField describes an element of a list.
var elementField = Field{isRequired: true}

// VisitAlert visits all fields of alert.
func VisitAlert(c Coder, alert *api.Alert) {
	c.beginObject(elementField, true)
	visitUnsigned(c, required("seq"), &alert.Seq)
	c.VisitText(required("id"), &alert.ID)
	c.VisitText(required("cluster"), &alert.Cluster)
	VisitInteger(c, required("version"), &alert.Version)
	visitList(c, required("rules"), &alert.Rules, func(c Coder, rule *api.Rule) { c.VisitText(elementField, (*string)(rule)) })
	c.VisitText(required("severity"), (*string)(&alert.Severity))
	c.VisitText(required("summary"), &alert.Summary)
	visitUnsigned(c, optional("generation"), &alert.Generation)
	c.VisitTime(optional("time"), &alert.Time)
	c.VisitTime(optional("raised_at"), &alert.RaisedAt)
	c.VisitText(optional("actor"), &alert.Actor)
	c.VisitFlag(optional("actor_inferred"), &alert.ActorInferred)
	c.VisitText(optional("tenant"), &alert.Tenant)
	c.VisitText(optional("deleted_by"), &alert.DeletedBy)
	c.VisitText(required("kind"), &alert.Kind)
	c.VisitFlag(optional("first_snapshot"), &alert.FirstSnapshot)
	c.VisitText(optional("first_raised_in"), &alert.FirstRaisedIn)
	visitList(c, required("evidence"), &alert.Evidence, VisitEvidence)
	VisitInteger(c, optional("omitted_evidence_count"), &alert.OmittedEvidenceCount)
	visitSubjectLists(c, alert.Evidence, &alert.OmittedEvidence, &alert.Tenants, &alert.HasCompleteLists)
	c.endObject()
}

// VisitConditions visits the fields that an activation shares with an alert.
func VisitConditions(c Coder, evidence *[]api.Evidence, omitted *[]api.OmittedEvidence, tenants *[]string, hasCompleteLists *bool) {
	visitList(c, required("evidence"), evidence, VisitEvidence)
	visitSubjectLists(c, *evidence, omitted, tenants, hasCompleteLists)
}

func visitSubjectLists(c Coder, evidence []api.Evidence, omitted *[]api.OmittedEvidence, tenants *[]string, hasCompleteLists *bool) {
	visitList(c, optional("omitted_evidence"), omitted, visitOmittedEvidence)
	var key api.ConditionKey
	if len(evidence) > 0 {
		key = evidence[0].Condition
	}
	c.visitNames(optional("tenants"), tenants, key)
	if _, isEarlierForm := c.(coderWithoutOmittedTenants); !isEarlierForm {
		c.VisitFlag(optional("complete_lists"), hasCompleteLists)
	}
}

func visitOmittedEvidence(c Coder, omitted *api.OmittedEvidence) {
	c.beginObject(elementField, true)
	c.VisitText(required("rule"), (*string)(&omitted.Rule))
	VisitInteger(c, required("count"), &omitted.Count)
	c.VisitText(optional("condition"), (*string)(&omitted.Condition))
	c.visitNames(optional("nodes"), (*[]string)(&omitted.Nodes), omitted.Condition)
	if _, isEarlierForm := c.(coderWithoutOmittedTenants); !isEarlierForm {
		c.visitNames(optional("tenants"), &omitted.Tenants, "")
		c.VisitFlag(optional("affects_no_tenant"), &omitted.AffectsNoTenant)
	}
	c.endObject()
}

type coderWithoutOmittedTenants struct{ Coder }

// SkipOmittedTenants returns a Coder for the binary form of feature version 3, in which omitted evidence has no tenants.
// It also lacks complete_lists.
func SkipOmittedTenants(c Coder) Coder { return coderWithoutOmittedTenants{c} }

// minKeyedTenants is the length from which the tenants of evidence are written as a difference from the previous list.
const minKeyedTenants = 16

// VisitEvidence visits all fields of evidence.
func VisitEvidence(c Coder, evidence *api.Evidence) {
	c.beginObject(elementField, true)
	c.VisitText(required("rule"), (*string)(&evidence.Rule))
	visitSubject(c, &evidence.Subject)
	c.VisitText(optional("condition"), (*string)(&evidence.Condition))
	c.VisitText(required("summary"), &evidence.Summary)
	c.VisitText(optional("change"), &evidence.Change)
	c.VisitText(optional("node"), &evidence.Node)
	c.visitNames(optional("nodes"), (*[]string)(&evidence.Nodes), "")
	var tenantsKey api.ConditionKey
	if len(evidence.Tenants) >= minKeyedTenants {
		tenantsKey = evidence.Condition
	}
	c.visitNames(optional("tenants"), &evidence.Tenants, tenantsKey)
	visitPointer(c, "counter", &evidence.Counter, visitCounterFields)
	visitList(c, optional("holders"), &evidence.Holders, visitHolder)
	VisitInteger(c, optional("holder_count"), &evidence.HolderCount)
	visitList(c, optional("republishes"), &evidence.Republishes, visitRepublish)
	visitPointer(c, "uncertainty", &evidence.Uncertainty, visitUncertaintyFields)
	c.endObject()
}

func visitSubject(c Coder, subject *api.Subject) {
	c.beginObject(required("subject"), true)
	c.VisitText(optional("node"), &subject.Node)
	c.VisitText(optional("pool"), &subject.Pool)
	c.VisitText(optional("device"), &subject.Device)
	c.VisitText(optional("counter"), &subject.Counter)
	c.VisitText(optional("tenant"), &subject.Tenant)
	c.VisitText(optional("namespace"), &subject.Namespace)
	c.VisitText(optional("policy"), &subject.Policy)
	c.VisitText(optional("pod"), &subject.Pod)
	c.VisitText(optional("claim"), &subject.Claim)
	c.VisitText(optional("family"), &subject.Family)
	c.VisitText(optional("resource"), &subject.Resource)
	c.VisitText(optional("workload"), &subject.Workload)
	c.VisitText(optional("role_binding"), &subject.RoleBinding)
	c.endObject()
}

func visitCounterFields(c Coder, usage *api.CounterUsage) {
	c.visitNumber(required("used"), &usage.Used)
	VisitInteger(c, required("limit"), &usage.Limit)
	VisitInteger(c, optional("baseline"), &usage.Baseline)
	c.VisitText(optional("unit"), &usage.Unit)
}

func visitHolder(c Coder, holder *api.Holder) {
	c.beginObject(elementField, true)
	c.VisitText(optional("holder"), &holder.Holder)
	c.VisitText(optional("pod"), &holder.Pod)
	c.VisitText(optional("claim"), &holder.Claim)
	c.VisitText(optional("namespace"), &holder.Namespace)
	c.VisitText(optional("name"), &holder.Name)
	c.VisitText(optional("tenant"), &holder.Tenant)
	c.VisitText(optional("device"), &holder.Device)
	VisitInteger(c, required("charge"), &holder.Charge)
	VisitInteger(c, required("version"), &holder.Version)
	c.endObject()
}

func visitRepublish(c Coder, republish *api.Republish) {
	c.beginObject(elementField, true)
	VisitInteger(c, required("version"), &republish.Version)
	c.VisitText(optional("actor"), &republish.Actor)
	c.VisitText(required("effect"), (*string)(&republish.Effect))
	c.VisitText(optional("device"), &republish.Device)
	VisitInteger(c, required("before"), &republish.Before)
	VisitInteger(c, required("after"), &republish.After)
	c.endObject()
}

func visitUncertaintyFields(c Coder, uncertainty *api.Uncertainty) {
	c.VisitText(required("reason"), &uncertainty.Reason)
	c.VisitText(required("if_safe"), &uncertainty.IfSafe)
	c.VisitText(required("if_violated"), &uncertainty.IfViolated)
}
