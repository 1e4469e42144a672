package router

import (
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

func (h trackerHost) Route(body action.Body) {
	h.router.flags |= batch.Deferred
	h.router.routeChange(&lookup{body: body})
	h.router.flags &^= batch.Deferred
}
