package router

import (
	"cmp"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// namespaceDefinition is the newest put_namespace. It is zero while the namespace is unknown.
type namespaceDefinition struct {
	tenant                         offheap.Text
	labels                         store.Labels
	isKnown, isSystem, isAdoptable bool
}

func (d *namespaceDefinition) isEqual(body *action.PutNamespace) bool {
	return d.isKnown && d.tenant.String() == body.Tenant && d.isSystem == body.System && d.isAdoptable == body.Adoptable && d.labels.Equal(body.Labels)
}

// set makes the namespace unknown if body is nil.
func (d *namespaceDefinition) set(heap *offheap.Heap, body *action.PutNamespace) {
	d.isKnown = body != nil
	body = cmp.Or(body, &action.PutNamespace{})
	d.tenant.Set(heap, body.Tenant)
	d.labels.Set(heap, body.Labels)
	d.isSystem = body.System
	d.isAdoptable = body.Adoptable
}

// getBody returns a body whose strings alias the heap.
func (d *namespaceDefinition) getBody(name string) *action.PutNamespace {
	return &action.PutNamespace{Name: name, Tenant: d.tenant.String(), Labels: d.labels.Unpack(), System: d.isSystem, Adoptable: d.isAdoptable}
}

// getOwner returns the owner that the definition gives its namespace.
func (d *namespaceDefinition) getOwner() string {
	if d.isSystem {
		return ""
	}
	return d.tenant.String()
}

func (d *namespaceDefinition) getIgnoredOwner() string {
	if !d.isSystem {
		return ""
	}
	return d.tenant.String()
}

// encodeSelectors returns an encoding that is equal only for equal lists, and is valid until the writer is reset.
func encodeSelectors(w *records.Writer, selectors []action.Selector) string {
	w.Reset()
	for _, selector := range selectors {
		w.WriteLabels(selector.MatchLabels).WriteInteger(int64(len(selector.MatchExpressions)))
		for _, expression := range selector.MatchExpressions {
			w.WriteStrings(expression.Key, string(expression.Operator)).WriteList(expression.Values)
		}
	}
	return w.String()
}

// decodeSelectors returns selectors whose strings alias encoded.
func decodeSelectors(encoded string) (selectors []action.Selector) {
	for r := records.NewReader(encoded); r.HasFields(); {
		selector := action.Selector{MatchLabels: r.ReadLabels()}
		for range r.ReadCount() {
			selector.MatchExpressions = append(selector.MatchExpressions, action.Expression{Key: r.ReadString(), Operator: action.Operator(r.ReadString()), Values: r.ReadList()})
		}
		selectors = append(selectors, selector)
	}
	return selectors
}

// termBytes is the size of a label or of a selector's value in a definition and in the exposure index, besides its text.
const termBytes = 160

func countLabelBytes(labels action.Labels) (count int64) {
	for _, label := range labels {
		count += int64(termBytes + len(label.Key) + len(label.Value))
	}
	return count
}

func countNamespaceBytes(definition *action.PutNamespace) int64 {
	return int64(len(definition.Tenant)) + countLabelBytes(definition.Labels)
}

func countPolicyBytes(definition *action.PutPolicy) int64 {
	count := int64(policyBytes + len(definition.Name))
	for _, selector := range definition.FromNamespaces {
		count += termBytes + countLabelBytes(selector.MatchLabels)
		for _, expression := range selector.MatchExpressions {
			count += int64(termBytes + len(expression.Key))
			for _, value := range expression.Values {
				count += int64(termBytes + len(value))
			}
		}
	}
	return count
}
