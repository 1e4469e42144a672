// Package adapters states what each Kubernetes object contributes to the ledger. Each adapter is one file.
//
// An adapter's functions are pure: their output depends only on their arguments and on what they read through the
// Context. They have no clock, no I/O and no memory of earlier calls, and they never emit a removal. Package mapping
// stores each function's last output, calls it again when its object or something that it read has changed, and sends
// the difference as the commit's action. What must outlast its object goes through NewRetainedIndex.
// So two agents that start at different revisions send the same actions.
//
// Tenants write most objects. A call that exceeds its limit in budget.go, or panics, makes its object a coverage gap.
package adapters

import (
	"cmp"
	"fmt"
	"slices"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Adapter is a set of functions that together feed one check.
type Adapter struct {
	// Name is a plural noun phrase for what is checked, such as "HAMi's GPU shares". Coverage gaps begin with it.
	Name string
	// Rules could raise a false alert if one of the adapter's kinds exists but cannot be read. They are then not evaluated.
	Rules []api.Rule
	// PartialRules could only miss a violation in that case. They are still evaluated, on the objects of the other kinds.
	PartialRules []api.Rule
	// Gate, unless it is 0, must be active for the adapter to run. Its kinds are followed regardless.
	Gate feature.Gate
	// ReplacedBy, unless it is 0, is the gate from which the adapter no longer runs.
	ReplacedBy feature.Gate
	Handlers   []Handler
}

func (a *Adapter) isActive(version feature.Version) bool {
	return version.Has(a.Gate) && (a.ReplacedBy == 0 || !version.Has(a.ReplacedBy))
}

// guardHandler returns handler with functions that do nothing while a is not active.
func (a *Adapter) guardHandler(handler Handler) Handler {
	guarded := handler
	if handler.HandleObject != nil {
		guarded.HandleObject = func(c *Context, object commit.Object) {
			if a.isActive(c.Options.FeatureVersion) {
				handler.HandleObject(c, object)
			}
		}
		return guarded
	}
	guarded.HandleKey = func(c *Context, key string) {
		if a.isActive(c.Options.FeatureVersion) {
			handler.HandleKey(c, key)
		}
	}
	return guarded
}

// Handler is one function of an Adapter. Either Kind and HandleObject are set, or HandleKey. Without
// an Index, HandleKey is called once for the cluster.
type Handler struct {
	Kind         *commit.Kind
	HandleObject func(c *Context, object commit.Object)
	Index        *IndexID
	HandleKey    func(c *Context, key string)
	// HandleFailure, unless it is nil, follows a call that has exceeded its limit or panicked. object is nil for an index key. Its
	// cost must be constant.
	HandleFailure func(c *Context, object commit.Object)

	// isKeyNamespace makes the tenant of the namespace that is the key pay for the call.
	isKeyNamespace bool
	// rules are those of the adapter.
	rules []api.Rule
}

// onNamespaceKey returns handler for an index whose keys are namespaces, and whose cost depends on their objects.
func onNamespaceKey(handler Handler, handleFailure func(*Context, commit.Object)) Handler {
	handler.isKeyNamespace, handler.HandleFailure = true, handleFailure
	return handler
}

var registry []Adapter

// register adds adapter to those that always run. Call it from the init function of the adapter's file.
func register(adapter Adapter) {
	for index := range adapter.Handlers {
		adapter.Handlers[index].rules = slices.Concat(adapter.Rules, adapter.PartialRules)
	}
	if adapter.Gate != 0 || adapter.ReplacedBy != 0 {
		for index, handler := range adapter.Handlers {
			adapter.Handlers[index] = adapter.guardHandler(handler)
		}
	}
	registry = append(registry, adapter)
	slices.SortStableFunc(registry, func(a, b Adapter) int { return cmp.Compare(a.Name, b.Name) })
}

// ListKinds returns every kind that a built-in adapter reads, sorted by name.
func ListKinds() []*commit.Kind { return listKindsOf(registry) }

func listKindsOf(adapters []Adapter) (kinds []*commit.Kind) {
	for _, adapter := range adapters {
		for _, handler := range adapter.Handlers {
			if handler.Kind != nil && !slices.ContainsFunc(kinds, func(kind *commit.Kind) bool { return kind.Resource == handler.Kind.Resource }) {
				kinds = append(kinds, handler.Kind)
			}
		}
	}
	slices.SortFunc(kinds, func(a, b *commit.Kind) int { return cmp.Compare(a.String(), b.String()) })
	return kinds
}

// OnObject calls handle for each object of a built-in kind. handle must not modify the object.
func OnObject[Object commit.Object](kind *commit.Kind, handle func(*Context, Object)) Handler {
	return Handler{Kind: kind, HandleObject: func(c *Context, object commit.Object) { handle(c, object.(Object)) }}
}

// OnCustomResource calls handle for each object of a custom kind, decoded into Object by its JSON tags. Object lists
// only the fields that handle reads. An object that cannot be decoded is a coverage gap.
func OnCustomResource[Object any](kind *commit.Kind, handle func(*Context, *Object)) Handler {
	return Handler{Kind: kind, HandleObject: func(c *Context, object commit.Object) {
		if decoded, isValid := decodeCustomResource[Object](c, kind, object); isValid {
			handle(c, decoded)
		}
	}}
}

// decodeCustomResource states a gap if it cannot decode object.
func decodeCustomResource[Object any](c *Context, kind *commit.Kind, object commit.Object) (decoded *Object, isValid bool) {
	content := object.(*unstructured.Unstructured)
	if version := content.GroupVersionKind().Version; len(kind.Versions) > 0 && !slices.Contains(kind.Versions, version) {
		c.AddGap(fmt.Sprintf("%s of version %s are not read", kind, version))
		return nil, false
	}
	decoded = new(Object)
	if err := runtime.DefaultUnstructuredConverter.FromUnstructured(content.Object, decoded); err != nil {
		c.AddObjectGap(fmt.Sprintf("some %s are not checked, because a field has an unexpected type", kind))
		return nil, false
	}
	return decoded, true
}

// OnCluster calls handle once for the whole cluster.
func OnCluster(handle func(*Context)) Handler {
	return Handler{HandleKey: func(c *Context, _ string) { handle(c) }}
}

// OnIndexKey calls handle for each key of index that has a value, with the result of index.List. It suits what several
// objects define together, such as the pool of several ResourceSlices.
func OnIndexKey[Value any](index Index[Value], handle func(c *Context, key string, values []Value)) Handler {
	return Handler{Index: index.id, HandleKey: func(c *Context, key string) { handle(c, key, index.List(c, key)) }}
}

// OnFirstValue is OnIndexKey for an index whose keys each have many equal values. Its cost does not grow with their number.
func OnFirstValue[Value any](index Index[Value], handle func(c *Context, value Value)) Handler {
	return Handler{Index: index.id, HandleKey: func(c *Context, key string) {
		value, _ := index.Get(c, key)
		handle(c, value)
	}}
}
