package adapters

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"
	netutils "k8s.io/utils/net"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// This file finds the pods that a block of addresses in a policy matches.

// ipFamilies has all the addresses of IPv4, and then those of IPv6.
var ipFamilies = parseCIDRs("0.0.0.0/0", "::/0")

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
// ranges, so a block admits everyone if it overlaps them, and certainly matches someone only if it contains them.
func matchPodAddresses(c *Context, rule blockRule, cidrs, exceptions []string) reachability.Match {
	block := parseBlock(c, cidrs, exceptions)
	if len(block.Ranges()) == 0 {
		return reachability.Match{}
	}
	if rule.verdict == reachability.Deny {
		return matchContainedPods(c, rule, block)
	}
	possible := matchOverlappingPods(c, rule, block)
	if isDualStack(c) {
		possible = possible.And(c, matchAny(c, slices.DeleteFunc(slices.Clone(ipFamilies), func(family netip.Prefix) bool { return !block.OverlapsPrefix(family) }), matchDualStackFamily))
	}
	if rule.verdict == reachability.Allow {
		return possible
	}
	// The peers with another address stay in the tier, and can reach its later rules.
	return matchContainedPods(c, rule, block).Or(c, possible.And(c, reachability.MatchProperty(fmt.Sprint("address in ", listPrefixes(c, block)))))
}

// matchContainedPods matches the connections whose peer cannot have an address outside block. A plug-in with its own address
// management ignores the nodes' ranges, so the addresses that pods have count too.
func matchContainedPods(c *Context, rule blockRule, block *netipx.IPSet) (match reachability.Match) {
	for index, family := range ipFamilies {
		ranges := listPodRanges(c, family)
		if len(ranges) == 0 {
			ranges = privateRanges[index]
		}
		if !containsAllPrefixes(block, ranges) {
			continue
		}
		outside := listPrefixes(c, buildIPSet([]netip.Prefix{family}, listPrefixes(c, block)))
		match = match.Or(c, matchIPFamily(c, family).And(c, matchAddressHolders(c, rule, outside).Not(c)))
	}
	return match
}

// matchIPFamily matches the connections of family, an element of ipFamilies. A cluster that shows no family has IPv4.
func matchIPFamily(c *Context, family netip.Prefix) reachability.Match {
	switch {
	case isDualStack(c):
		return matchDualStackFamily(family)
	case family.Addr().Is6() == hasIPFamily(c, ipFamilies[1]):
		return reachability.Everything
	default:
		return reachability.Match{}
	}
}

func matchDualStackFamily(family netip.Prefix) reachability.Match {
	if family.Addr().Is6() {
		return reachability.MatchProperty("IPv6")
	}
	return reachability.MatchProperty("IPv6").Not(reachability.Unmetered)
}

func isDualStack(c *Context) bool {
	return hasIPFamily(c, ipFamilies[1]) && hasIPFamily(c, ipFamilies[0])
}

// hasIPFamily reports whether a pod range or a tenant's pod is in family.
func hasIPFamily(c *Context, family netip.Prefix) bool {
	return len(listPodRanges(c, family)) > 0 || addressTrie.Has(c, family.String())
}

func listPodRanges(c *Context, family netip.Prefix) []netip.Prefix {
	prefixes, _ := podRanges.Get(c, "")
	return slices.DeleteFunc(slices.Concat(prefixes, c.Options.PodCIDRs), func(prefix netip.Prefix) bool { return !family.Overlaps(prefix) })
}

// matchOverlappingPods matches the peers that can have an address in block.
func matchOverlappingPods(c *Context, rule blockRule, block *netipx.IPSet) reachability.Match {
	if admitsPodAddresses(c, block) {
		return reachability.Everything
	}
	return matchAddressHolders(c, rule, listPrefixes(c, block))
}

// matchAddressHolders matches the namespaces with a pod in prefixes, unless all are of the tenant of the rule's namespace.
func matchAddressHolders(c *Context, rule blockRule, prefixes []netip.Prefix) reachability.Match {
	switch pods := findForeignPods(c, rule.namespace, prefixes); {
	case pods.tenant == "":
		return reachability.Match{}
	case pods.namespaces != nil:
		return matchNamespaces(pods.namespaces...)
	case rule.direction == reachability.Egress:
		return reachability.Everything
	default:
		return matchNamespaces(listBlockNamespaces(c, prefixes)...)
	}
}

// matchSubjectAddresses matches the subjects with an address in cidrs and outside exceptions.
func matchSubjectAddresses(c *Context, cidrs, exceptions []string) reachability.Match {
	switch block := parseBlock(c, cidrs, exceptions); {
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
	return containsAllPrefixes(block, prefixes)
}

func containsAllPrefixes(block *netipx.IPSet, prefixes []netip.Prefix) bool {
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
	return slices.ContainsFunc(privateRanges, func(family []netip.Prefix) bool { return containsAllPrefixes(block, family) })
}

func parseBlock(c *Context, cidrs, exceptions []string) *netipx.IPSet {
	c.ChargeWork((len(cidrs) + len(exceptions)) * 4 * elementUnits)
	return buildIPSet(parseCIDRs(cidrs...), parseCIDRs(exceptions...))
}

// listPrefixes charges for each range before it is split, since one can take two prefixes for each bit of an address.
func listPrefixes(c *Context, block *netipx.IPSet) (prefixes []netip.Prefix) {
	for _, addresses := range block.Ranges() {
		c.ChargeWork(addresses.From().BitLen() * 8)
		prefixes = addresses.AppendPrefixes(prefixes)
	}
	return prefixes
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
