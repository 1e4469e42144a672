package router

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/trackers"
)

// GetTrackers returns the trackers, which see every change before the router does.
func (r *Router) GetTrackers() *trackers.Set { return r.trackers }

// trackerHost implements trackers.Host.
type trackerHost struct{ router *Router }

func (h trackerHost) GetOwner(name string) string {
	namespaces := &h.router.directory.namespaces
	if index, found := namespaces.Find(name); found {
		return namespaces.Get(index).tenantName.String()
	}
	return ""
}

func (h trackerHost) FindPod(id string) (namespace, name string, found bool) {
	directory := &h.router.directory
	pod := directory.FindLiveObject(Pod, id)
	if pod == 0 {
		return "", "", false
	}
	record := directory.objects[Pod].Get(pod)
	return directory.GetNamespaceName(record.Header.namespace), decodeName(getEncodedName(Pod, record)), true
}

func (h trackerHost) IsPodOnNode(id, node string) bool {
	directory := &h.router.directory
	pod := directory.FindLiveObject(Pod, id)
	return pod != 0 && directory.GetNodeName(directory.GetPod(pod).GetNode()) == node
}

func (h trackerHost) ListClaims(pool string) (claims []*action.Allocate) {
	r := h.router
	index, found := r.directory.pools.Find(pool)
	if !found {
		return nil
	}
	h.FlushShards()
	for _, claim := range sortDistinct(r.shards.ListPoolClaims(index)) {
		identity, entries := r.directory.DescribeObject(Claim, claim), r.shards.ListEntries(claim)
		slices.SortFunc(entries, compareEntries)
		claims = append(claims, &action.Allocate{Claim: identity.Claim, Namespace: identity.Namespace, Name: identity.Name, Devices: entries})
	}
	slices.SortFunc(claims, func(a, b *action.Allocate) int { return cmp.Compare(a.Claim, b.Claim) })
	return claims
}

func (h trackerHost) FlushShards() { h.router.shards.Flush(h.router.work.Reporter.ActionIndex) }

func (h trackerHost) ListPodNamespaces(node string) (namespaces []string) {
	directory := &h.router.directory
	index, found := directory.nodes.Find(node)
	if !found {
		return nil
	}
	h.FlushShards()
	for _, pod := range h.router.shards.ListNodePods(index) {
		namespaces = append(namespaces, directory.GetNamespaceName(directory.GetPod(pod).GetNamespace()))
	}
	return namespaces
}

func (h trackerHost) FindPoolNode(pool string) string {
	if index, found := h.router.directory.pools.Find(pool); found {
		return strings.Clone(h.router.shards.GetPoolNode(index))
	}
	return ""
}

func compareEntries(a, b action.Entry) int {
	return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Device, b.Device), cmp.Compare(strconv.FormatBool(a.Exclusive), strconv.FormatBool(b.Exclusive)),
		slices.CompareFunc(a.Amounts, b.Amounts, func(x, y action.Amount) int {
			return cmp.Or(cmp.Compare(x.Name, y.Name), cmp.Compare(x.Value, y.Value))
		}))
}

func (h trackerHost) Route(body action.Body) {
	h.router.flags |= batch.Deferred
	h.router.routeChange(&lookup{body: body})
	h.router.flags &^= batch.Deferred
}
