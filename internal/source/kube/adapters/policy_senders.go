package adapters

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file says whether egress rules can matter for a selector of senders. Any tenant can write the cluster's only egress rule, which
// must evaluate only the policies and pods that admit that tenant.

var openSendersGap = fmt.Sprintf("network-exposed ignores egress rules where a policy admits over %d namespaces that have none", maxOpenSenders)

var (
	// confinedLabels has the keys of listLabelKeys for each sender that is confined or limited, or has an unknown network.
	confinedLabels = NewIndex[struct{}]("labels of confined namespaces")
	// listableSenders has the key of each senderQuery for all namespaces whose answer lists the open ones.
	listableSenders = NewIndex[struct{}]("listable senders")
)

// publishListableSenders answers for the selector of all namespaces, which each unprotected pod has.
func publishListableSenders(c *Context) {
	if !c.Options.FeatureVersion.Has(feature.BoundedEgress) || !confinedLabels.Has(c, "") {
		return
	}
	for _, query := range []senderQuery{{}, {needsPods: true}, {needsNetwork: true}, {needsPods: true, needsNetwork: true}} {
		if summary := querySenders(c, query); len(summary.open) <= maxOpenSenders && len(summary.confinedTenants)+len(summary.groups) > 0 {
			listableSenders.Publish(c, query.formatKey(), struct{}{})
		} else if len(summary.confinedTenants) > 0 && !query.needsPods {
			c.AddGap(openSendersGap + ", as one that admits all does")
		}
	}
}

// mayHaveConfinedSenders returns false if the answer to query would change nothing.
func mayHaveConfinedSenders(c *Context, query senderQuery) bool {
	if isUnconstrained(query.selector) && c.Options.FeatureVersion.Has(feature.BoundedEgress) {
		return listableSenders.Has(c, query.formatKey())
	}
	return slices.ContainsFunc(listSelectorKeys(c.Options, query.selector), func(key string) bool { return confinedLabels.Has(c, key) })
}
