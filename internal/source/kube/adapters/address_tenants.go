package adapters

import (
	"net/netip"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file finds the tenants whose pods have an address in a prefix. The addresses form a trie with one level for each byte,
// so that a pod's commit evaluates a bounded number of values, and a policy only if its result changes.

const (
	trieLevelBits = 8
	// severalTenants is not a valid label value, so it differs from every tenant.
	severalTenants = "*"
)

// prefixTenant is the tenant of the pods in prefix, or severalTenants.
type prefixTenant struct {
	prefix netip.Prefix
	tenant string
}

var (
	// addressTrie maps a prefix whose length is a multiple of trieLevelBits to its children that have a tenant's pod.
	addressTrie = NewIndex[prefixTenant]("address trie")
	// queriedPrefixes has each prefix that a policy admits, and queriedTenants maps it to its prefixTenant.tenant.
	queriedPrefixes = NewIndex[netip.Prefix]("queried prefixes")
	queriedTenants  = NewIndex[string]("queried tenants")
)

// addressTenantHandlers maintain the indexes that containsForeignPod reads.
var addressTenantHandlers = []Handler{
	OnObject(commit.Pods, publishAddressTenant),
	OnIndexKey(addressTrie, func(c *Context, _ string, children []prefixTenant) {
		if prefix := getTrieParent(children[0].prefix); prefix.Bits() > 0 {
			addressTrie.Publish(c, getTrieParent(prefix).String(), prefixTenant{prefix, findPrefixTenant(prefix, children)})
		}
	}),
	OnFirstValue(queriedPrefixes, func(c *Context, prefix netip.Prefix) {
		queriedTenants.Publish(c, c.Subject, findPrefixTenant(prefix, addressTrie.List(c, getTrieParent(prefix).String())))
	}),
}

func publishAddressTenant(c *Context, pod *corev1.Pod) {
	addresses := listPodAddresses(pod)
	if len(addresses) == 0 || !isOnCurrentNode(c, pod) {
		return
	}
	if owner, _ := namespaceOwners.Get(c, pod.Namespace); owner != "" {
		for _, address := range addresses {
			prefix := netip.PrefixFrom(address, address.BitLen())
			addressTrie.Publish(c, getTrieParent(prefix).String(), prefixTenant{prefix, owner})
		}
	}
}

// getTrieParent returns the node of addressTrie whose children are each inside or outside prefix.
func getTrieParent(prefix netip.Prefix) netip.Prefix {
	return netip.PrefixFrom(prefix.Addr(), max(0, prefix.Bits()-1)/trieLevelBits*trieLevelBits).Masked()
}

// findPrefixTenant combines the tenants of the children inside prefix. It returns "" if there are none.
func findPrefixTenant(prefix netip.Prefix, children []prefixTenant) (tenant string) {
	for _, child := range children {
		if !prefix.Contains(child.prefix.Addr()) {
			continue
		}
		if tenant != "" && tenant != child.tenant {
			return severalTenants
		}
		tenant = child.tenant
	}
	return tenant
}

// containsForeignPod reports whether a pod of another tenant than that of namespace has an address in one of prefixes.
func containsForeignPod(c *Context, namespace string, prefixes []netip.Prefix) (found bool) {
	owner, _ := namespaceOwners.Get(c, namespace)
	for _, prefix := range prefixes {
		queriedPrefixes.Publish(c, prefix.String(), prefix)
		tenant, _ := queriedTenants.Get(c, prefix.String())
		found = found || tenant != "" && tenant != owner
	}
	return found
}
