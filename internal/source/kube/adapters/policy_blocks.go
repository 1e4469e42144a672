package adapters

import (
	"net/netip"
	"slices"

	"go4.org/netipx"
	netutils "k8s.io/utils/net"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// This file finds the pods that a block of addresses in a policy matches.

// privateRanges lists, for each IP family, the ranges from which pod addresses are normally taken.
var privateRanges = [][]netip.Prefix{
	parseCIDRs("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10"),
	parseCIDRs("::/0"),
}

// blockRule describes the rule that has a block. namespace is that of its policy, or empty.
type blockRule struct {
	namespace string
	direction reachability.Direction
	verdict   reachability.Verdict
}

// matchBlock is matchPodAddresses for a dialect that any network plug-in can enforce.
func matchBlock(c *Context, rule blockRule, cidrs, exceptions []string) reachability.Match {
	match := matchPodAddresses(c, rule, cidrs, exceptions)
	if len(match.GetRegion(reachability.Upper)) > 0 && isCiliumRunning(c) {
		return matchCiliumBlock(c, rule, match)
	}
	return match
}

// matchPodAddresses matches the peers with an address in cidrs and outside exceptions. A pod can get any address of the pod
// ranges, so a block admits everyone if it overlaps them, and denies someone only if it contains them.
func matchPodAddresses(c *Context, rule blockRule, cidrs, exceptions []string) reachability.Match {
	block := buildIPSet(parseCIDRs(cidrs...), parseCIDRs(exceptions...))
	switch {
	case len(block.Ranges()) == 0:
		return reachability.Match{}
	case rule.verdict == reachability.Deny && !containsPodAddresses(c, block):
		return reachability.Match{}
	case rule.verdict == reachability.Deny, admitsPodAddresses(c, block):
		return reachability.Everything
	}
	switch pods := findForeignPods(c, rule.namespace, block.Prefixes()); {
	case pods.tenant == "":
		return reachability.Match{}
	case pods.namespaces != nil:
		return matchNamespaces(pods.namespaces...)
	case rule.direction == reachability.Egress:
		return reachability.Everything
	default:
		return matchNamespaces(listBlockNamespaces(c, block.Prefixes())...)
	}
}

// matchSubjectAddresses matches the subjects with an address in cidrs and outside exceptions.
func matchSubjectAddresses(c *Context, cidrs, exceptions []string) reachability.Match {
	switch block := buildIPSet(parseCIDRs(cidrs...), parseCIDRs(exceptions...)); {
	case containsPodAddresses(c, block):
		return reachability.Everything
	case admitsPodAddresses(c, block):
		return reachability.Unknown
	default:
		return reachability.Match{}
	}
}

// containsPodAddresses reports whether block contains every address that a pod can have.
func containsPodAddresses(c *Context, block *netipx.IPSet) bool {
	prefixes, _ := podRanges.Get(c, "")
	if prefixes = slices.Concat(prefixes, c.Options.PodCIDRs); len(prefixes) == 0 {
		prefixes = privateRanges[0]
	}
	return !slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return !block.ContainsPrefix(prefix) })
}

// admitsPodAddresses reports whether block contains an address that any pod can have.
// A block that contains every private range of its family does so even if no pod range is known.
func admitsPodAddresses(c *Context, block *netipx.IPSet) bool {
	prefixes, _ := podRanges.Get(c, "")
	if len(prefixes)+len(c.Options.PodCIDRs) == 0 {
		c.AddGap("no node has spec.podCIDRs and --pod-cidr is not set, so a narrow ipBlock counts only while another tenant's pod has an address in it")
		if containsPrivateRanges(block) {
			return true
		}
	}
	return slices.ContainsFunc(prefixes, block.OverlapsPrefix) || slices.ContainsFunc(c.Options.PodCIDRs, block.OverlapsPrefix)
}

func containsPrivateRanges(block *netipx.IPSet) bool {
	return slices.ContainsFunc(privateRanges, func(family []netip.Prefix) bool {
		return !slices.ContainsFunc(family, func(prefix netip.Prefix) bool { return !block.ContainsPrefix(prefix) })
	})
}

func buildIPSet(included, excluded []netip.Prefix) *netipx.IPSet {
	var builder netipx.IPSetBuilder
	for _, prefix := range included {
		builder.AddPrefix(prefix)
	}
	for _, prefix := range excluded {
		builder.RemovePrefix(prefix)
	}
	// IPSet fails only for an invalid prefix, and parseCIDRs returns none.
	set, _ := builder.IPSet()
	return set
}

// parseCIDRs uses the parser of the API server's validation, which accepts leading zeros, and skips invalid values.
func parseCIDRs(values ...string) []netip.Prefix {
	var prefixes []netip.Prefix
	for _, value := range values {
		if _, network, err := netutils.ParseCIDRSloppy(value); err == nil {
			if prefix, isValid := netipx.FromStdIPNet(network); isValid && prefix.IsValid() {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
