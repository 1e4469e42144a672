package adapters

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// ListAdapters returns the built-in adapters, and one for each own counter.
func (o *Options) ListAdapters() []Adapter {
	listed := slices.Clone(registry)
	for _, counter := range o.OwnCounters {
		listed = append(listed, newOwnCounterAdapter(counter))
	}
	return listed
}

// ListKinds returns every kind that one of ListAdapters reads at the feature version, sorted by name.
func (o *Options) ListKinds() []*commit.Kind {
	return slices.DeleteFunc(listKindsOf(o.ListAdapters()), o.isAwaitingGate)
}

func newOwnCounterAdapter(counter config.OwnCounter) Adapter {
	adapter := Adapter{Name: "the own counter " + counter.Name, Handlers: []Handler{
		newMappingHandler(counter, counter.Limits, emitOwnLimits),
		newMappingHandler(counter, counter.Charges, emitOwnCharges),
		OnCluster(func(c *Context) {
			for _, name := range []string{counter.Limits.Resource, counter.Charges.Resource} {
				if ensureKind(name).IsCustom && !establishedDefinitions.Has(c, name) {
					c.AddGap(fmt.Sprintf("the own counter %s reads %s, which the cluster does not define", counter.Name, name))
				}
			}
		}),
	}}
	if counter.GetFamily() == action.FamilyDevice {
		adapter.Rules, adapter.PartialRules = []api.Rule{api.RuleUnknownDevice}, []api.Rule{api.RuleCounterOvercommit}
	} else {
		adapter.PartialRules = []api.Rule{api.RuleQuotaExceeded}
	}
	return adapter
}

// ensureKind returns the kind called name that an adapter reads, or else a new custom one.
func ensureKind(name string) *commit.Kind {
	for _, kind := range ListKinds() {
		if kind.String() == name {
			return kind
		}
	}
	plural, group, _ := strings.Cut(name, ".")
	return commit.NewCustomKind(group, plural)
}

type amountEmitter func(c *Context, counter *config.OwnCounter, object commit.Object, amounts []expression.MappedAmount)

func newMappingHandler(counter config.OwnCounter, definition config.CounterMapping, emit amountEmitter) Handler {
	// A cell of a later release can accept what this agent does not.
	mapping, compileErr := definition.Compile()
	return Handler{Kind: ensureKind(definition.Resource), HandleObject: func(c *Context, object commit.Object) {
		if compileErr != nil {
			c.AddGap(fmt.Sprintf("the own counter %s needs a later release of the agent", counter.Name))
			return
		}
		if pod, isPod := object.(*corev1.Pod); isPod && !isCharged(pod) {
			return
		}
		amounts, err := mapping.Evaluate(selectMappedFields(object))
		if err != nil {
			c.AddExampleGap(fmt.Sprintf("the own counter %s cannot be evaluated for some %s", counter.Name, definition.Resource), fmt.Sprintf("%s (%.80s)", c.Subject, err))
			return
		}
		emit(c, &counter, object, amounts)
	}}
}

// selectMappedFields returns what an own counter can read. It leaves out the metadata that differs between a list and a
// watch, or between the API server and etcd.
func selectMappedFields(object commit.Object) map[string]any {
	fields := map[string]any{}
	switch typed := object.(type) {
	case *unstructured.Unstructured:
		maps.Copy(fields, typed.Object)
	case *corev1.Pod:
		fields["spec"] = map[string]any{"nodeName": typed.Spec.NodeName}
	}
	fields["metadata"] = map[string]any{
		"name": object.GetName(), "namespace": object.GetNamespace(), "labels": object.GetLabels(), "annotations": object.GetAnnotations(),
	}
	return fields
}

func formatOwnCounterName(counter *config.OwnCounter, key string) string {
	return ShortenName("own/" + counter.Name + "/" + key)
}

func emitOwnLimits(c *Context, counter *config.OwnCounter, _ commit.Object, limits []expression.MappedAmount) {
	for _, limit := range limits {
		definition := &action.PutCounter{Family: counter.GetFamily(), Name: formatOwnCounterName(counter, limit.Counter)}
		if amount := quantity.ConvertToUnit(limit.Amount, action.UnitMilli); amount == math.MaxInt64 {
			c.AddExampleGap(fmt.Sprintf("the own counter %s does not check limits above 9.2P", counter.Name), fmt.Sprintf("%.80s", limit.Counter))
		} else {
			definition.Limits = action.Amounts{{Name: counter.Name, Value: amount}}
			definition.Units = action.Units{{Key: counter.Name, Value: getThousandthsUnit(limit.Amount.Format == resource.BinarySI)}}
		}
		if definition.Family == action.FamilyQuota {
			// With a source, a snapshot that omits it would keep the charges on it. Those are stated without the limits.
			c.Contribute(Contribution{Body: definition})
		} else {
			c.Emit(definition)
		}
	}
}

func emitOwnCharges(c *Context, counter *config.OwnCounter, object commit.Object, charges []expression.MappedAmount) {
	noun := strings.TrimSuffix(counter.Charges.Resource, "s")
	if custom, isCustom := object.(*unstructured.Unstructured); isCustom {
		noun = custom.GetKind()
	}
	holder := newObjectHolder(object, noun, "own/"+counter.Name)
	for _, charge := range charges {
		holder.Charges = append(holder.Charges, action.Charge{
			Family: counter.GetFamily(), Counter: formatOwnCounterName(counter, charge.Counter),
			// Rounding up could exceed a limit that the exact quantities fit.
			Amounts: action.Amounts{{Name: counter.Name, Value: quantity.TruncateToUnit(charge.Amount, action.UnitMilli)}},
		})
	}
	// A pod keeps its share of a device, whatever its tenant then writes in its labels and annotations.
	if pod, isPod := object.(*corev1.Pod); isPod && counter.GetFamily() == action.FamilyDevice {
		usage := cardUsage{}
		for _, charge := range holder.Charges {
			usage.add(charge.Counter, counter.Name, charge.Amounts[0].Value)
		}
		emitPodHolder(c, holder, pod, newCardRecord([]cardUsage{usage}))
		return
	}
	emitCharges(c, holder)
}
