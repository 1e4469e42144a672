package adapters

import (
	"fmt"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

var (
	// namespacedDefinitions has the keys "plural.group", "plural.*" and "*.group" for each namespaced custom kind.
	namespacedDefinitions = NewIndex[struct{}]("namespaced definitions")
	// definedGroups has the API group of each definition.
	definedGroups = NewIndex[struct{}]("defined groups")
	// establishedDefinitions has the name of each definition whose kind is served.
	establishedDefinitions = NewIndex[struct{}]("established definitions")
)

func init() {
	register(Adapter{
		Name: "custom resources", Rules: []api.Rule{api.RuleNetworkUnprotected}, PartialRules: []api.Rule{api.RuleClusterRoleBinding},
		Handlers: []Handler{OnObject(commit.Definitions, adaptDefinition)},
	})
}

func adaptDefinition(c *Context, object commit.Object) {
	definition := commit.ParseDefinition(object)
	plural, group, _ := strings.Cut(object.GetName(), ".")
	definedGroups.Publish(c, group, struct{}{})
	if definition.IsNamespaced() {
		for _, key := range []string{object.GetName(), plural + ".*", "*." + group} {
			namespacedDefinitions.Publish(c, key, struct{}{})
		}
	}
	if !definition.IsEstablished() {
		return
	}
	establishedDefinitions.Publish(c, object.GetName(), struct{}{})
	kinds := listKindsOf(c.Options.listActiveAdapters())
	index := slices.IndexFunc(kinds, func(kind *commit.Kind) bool { return kind.String() == object.GetName() })
	switch {
	case index < 0:
		// Calico's staged policies are only previews.
		if strings.HasSuffix(plural, "networkpolicies") && !strings.HasPrefix(plural, "staged") {
			c.AddObjectGap("some kinds of network policy are not read, and may protect or expose a pod")
		}
	case slices.Contains([]string{commit.FormatConversionFailure(kinds[index]), commit.FormatEndedKind(kinds[index]), commit.FormatUnlistableKind(kinds[index])}, c.State.GetUnreadableCause(kinds[index])):
		c.Output.Gaps = append(c.Output.Gaps, c.Options.NewKindGap(kinds[index], c.State.GetUnreadableCause(kinds[index])))
	case !c.State.IsReadable(kinds[index]):
		cause := "the credentials do not permit listing and watching " + object.GetName()
		c.Output.Gaps = append(c.Output.Gaps, c.Options.NewUnreadableKindGap(kinds[index], cause, c.State.GetReadKinds()))
	case definition.ResolveKind(kinds[index]) == nil:
		c.Output.Gaps = append(c.Output.Gaps, c.Options.NewKindGap(kinds[index], object.GetName()+" is not served in a version that the agent reads"))
	}
}

func (o *Options) listActiveAdapters() []Adapter {
	return slices.DeleteFunc(slices.Clone(o.ListAdapters()), func(adapter Adapter) bool { return !adapter.isActive(o.FeatureVersion) })
}

// NewKindGap returns the gap that follows if kind cannot be read because of cause.
func (o *Options) NewKindGap(kind *commit.Kind, cause string) Gap {
	var names []string
	rules, partialRules := sets.New[api.Rule](), sets.New[api.Rule]()
	for _, adapter := range o.listActiveAdapters() {
		kinds := listKindsOf([]Adapter{adapter})
		readsKind := slices.ContainsFunc(kinds, func(read *commit.Kind) bool { return read.String() == kind.String() })
		if readsKind {
			names = append(names, adapter.Name)
		}
		// No custom kind is read without its definition.
		if readsKind || kind == commit.Definitions && slices.ContainsFunc(kinds, func(read *commit.Kind) bool { return read.IsCustom }) {
			for _, rule := range adapter.Rules {
				// A rule in both lists stays on without the definitions, because most clusters lack the kinds of that adapter.
				if readsKind || !slices.Contains(adapter.PartialRules, rule) {
					rules.Insert(rule)
				}
			}
			partialRules.Insert(adapter.PartialRules...)
		}
	}
	var omittedKinds []string
	// Every cluster before Kubernetes 1.34 has unserved kinds, which must not read as a loss when its agent is upgraded.
	if cause != commit.FormatUnservedKind(kind) {
		omittedKinds = o.listOmittedKinds(kind)
		scope := kind.String()
		if kind.IsCustom {
			scope = commit.Definitions.String() + "/" + scope
		}
		for rule := range partialRules.Difference(rules) {
			rules.Insert(api.Rule(ShortenName(action.FormatPartialRule(string(rule), scope))))
		}
	}
	return Gap{Reason: fmt.Sprintf("%s, which limits the checks of: %s", cause, strings.Join(names, "; ")), Rules: sets.List(rules), OmittedKinds: omittedKinds}
}

// listOmittedKinds returns the Gap.OmittedKinds of an unreadable kind.
func (o *Options) listOmittedKinds(unreadable *commit.Kind) (names []string) {
	if !o.FeatureVersion.Has(feature.KeptCharges) {
		return nil
	}
	for _, kind := range o.ListKinds() {
		if kind.String() == unreadable.String() || unreadable == commit.Definitions && kind.IsCustom {
			names = append(names, kind.String())
		}
	}
	return names
}
