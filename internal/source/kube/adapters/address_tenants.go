package adapters

import (
	"fmt"
	"net/netip"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file finds the tenants whose pods have an address in a prefix. The addresses form a trie with one level for each byte,
// so that a pod's commit evaluates a bounded number of values, and a policy only if its result changes.

const (
	trieLevelBits = 8
	// severalTenants is not a valid label value, so it differs from every tenant.
	severalTenants      = "*"
	maxPrefixNamespaces = 32
	// maxBlockNamespaces bounds a put_policy, since each namespace of a cluster can have one with the same block.
	maxBlockNamespaces = 1024
)

// prefixTenant is the tenant of the pods in prefix, or severalTenants.
type prefixTenant struct {
	prefix netip.Prefix
	tenant string
	// namespaces has those of the pods, sorted. It is nil if there are more than maxPrefixNamespaces.
	namespaces []string
}

var (
	// addressTrie maps a prefix whose length is a multiple of trieLevelBits to its children that have a tenant's pod.
	addressTrie = NewIndex[prefixTenant]("address trie")
	// queriedPrefixes has each prefix that a policy admits, and queriedTenants maps it to its pods.
	queriedPrefixes = NewIndex[netip.Prefix]("queried prefixes")
	queriedTenants  = NewIndex[prefixTenant]("queried tenants")
	// expandedPrefixes has those with more than maxPrefixNamespaces, and expandedNamespaces maps each to all its namespaces.
	expandedPrefixes   = NewIndex[netip.Prefix]("expanded prefixes")
	expandedNamespaces = NewIndex[[]string]("expanded namespaces")
)

// addressTenantHandlers maintain the indexes that findForeignPods and listBlockNamespaces read.
var addressTenantHandlers = []Handler{
	OnObject(commit.Pods, publishAddressTenant),
	OnIndexKey(addressTrie, func(c *Context, _ string, children []prefixTenant) {
		if prefix := getTrieParent(children[0].prefix); prefix.Bits() > 0 {
			addressTrie.Publish(c, getTrieParent(prefix).String(), combineChildren(prefix, children))
		}
	}),
	OnFirstValue(queriedPrefixes, func(c *Context, prefix netip.Prefix) {
		queriedTenants.Publish(c, c.Subject, combineChildren(prefix, addressTrie.List(c, getTrieParent(prefix).String())))
	}),
	OnFirstValue(expandedPrefixes, func(c *Context, prefix netip.Prefix) {
		expandedNamespaces.Publish(c, c.Subject, slices.Compact(slices.Sorted(slices.Values(expandPrefix(c, prefix, getTrieParent(prefix))))))
	}),
}

func publishAddressTenant(c *Context, pod *corev1.Pod) {
	addresses := listPodAddresses(c, pod)
	if len(addresses) == 0 || !isOnCurrentNode(c, pod) {
		return
	}
	if owner, _ := namespaceOwners.Get(c, pod.Namespace); owner != "" {
		for _, address := range addresses {
			prefix := netip.PrefixFrom(address, address.BitLen())
			namespace, _ := splitPodSubject(c)
			addressTrie.Publish(c, getTrieParent(prefix).String(), prefixTenant{prefix, owner, []string{namespace}})
		}
	}
}

// getTrieParent returns the node of addressTrie whose children are each inside or outside prefix.
func getTrieParent(prefix netip.Prefix) netip.Prefix {
	return netip.PrefixFrom(prefix.Addr(), max(0, prefix.Bits()-1)/trieLevelBits*trieLevelBits).Masked()
}

// combineChildren returns the pods of the children inside prefix. Its tenant is "" if there are none.
func combineChildren(prefix netip.Prefix, children []prefixTenant) prefixTenant {
	combined := prefixTenant{prefix: prefix}
	for _, child := range children {
		if prefix.Contains(child.prefix.Addr()) {
			combined.addPods(child)
		}
	}
	return combined
}

func (p *prefixTenant) addPods(other prefixTenant) {
	if other.tenant == "" {
		return
	}
	hasAllNamespaces := other.namespaces != nil && (p.tenant == "" || p.namespaces != nil)
	if p.tenant != "" && p.tenant != other.tenant {
		other.tenant = severalTenants
	}
	p.tenant = other.tenant
	for index := 0; hasAllNamespaces && index < len(other.namespaces); index++ {
		if position, found := slices.BinarySearch(p.namespaces, other.namespaces[index]); !found {
			p.namespaces = slices.Insert(p.namespaces, position, other.namespaces[index])
		}
	}
	if !hasAllNamespaces || len(p.namespaces) > maxPrefixNamespaces {
		p.namespaces = nil
	}
}

// findForeignPods returns the pods with an address in one of prefixes, or none unless one belongs to another tenant than namespace.
func findForeignPods(c *Context, namespace string, prefixes []netip.Prefix) (combined prefixTenant) {
	for _, prefix := range prefixes {
		queriedPrefixes.Publish(c, prefix.String(), prefix)
		pods, _ := queriedTenants.Get(c, prefix.String())
		combined.addPods(pods)
	}
	if combined.tenant == getOwner(c, namespace) {
		return prefixTenant{}
	}
	return combined
}

// listBlockNamespaces returns the namespaces of the pods in prefixes, where they are more than maxPrefixNamespaces.
func listBlockNamespaces(c *Context, prefixes []netip.Prefix) (names []string) {
	for _, prefix := range prefixes {
		expandedPrefixes.Publish(c, prefix.String(), prefix)
		expanded, _ := expandedNamespaces.Get(c, prefix.String())
		names = append(names, expanded...)
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > maxBlockNamespaces {
		c.AddObjectGap(fmt.Sprintf("network-exposed considers only the first %d namespaces with a pod in an address block", maxBlockNamespaces))
		return names[:maxBlockNamespaces]
	}
	return names
}

// expandPrefix returns the namespaces of the pods in prefix, with duplicates. It descends into the nodes that do not list theirs.
func expandPrefix(c *Context, prefix, node netip.Prefix) (names []string) {
	for _, child := range addressTrie.List(c, node.String()) {
		switch {
		case !prefix.Contains(child.prefix.Addr()):
		case child.namespaces == nil:
			names = append(names, expandPrefix(c, prefix, child.prefix)...)
		default:
			names = append(names, child.namespaces...)
		}
	}
	return names
}
