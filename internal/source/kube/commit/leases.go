package commit

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
	coordinationv1 "k8s.io/api/coordination/v1"
)

// Leases give no action, and the permission to read them is optional. The control plane renews them every few seconds, so they
// tell two histories of an idle cluster apart, and they are most of the writes that no followed kind explains.
var Leases = &Kind{
	Resource: coordinationv1.SchemeGroupVersion.WithResource("leases"), StorageName: "leases", Namespaced: true,
	NewObject: func() Object { return &coordinationv1.Lease{} },
}

// LeaseSource is a Source that can read the Leases of the control plane.
type LeaseSource interface {
	Source
	// ReadLeaseDigest returns the sum of HashLease over the namespace kube-system at exactly revision. It returns 0 if the
	// credentials do not permit that, Leases are in another store, or revision is compacted.
	ReadLeaseDigest(ctx context.Context, revision int64) (uint64, error)
}

// HashLease includes the time of the renewal, because two histories can renew a Lease at the same revision. Cursors store
// sums of it, so it must not change.
func HashLease(object Object) uint64 {
	var renewedAt int64
	if lease, isLease := object.(*coordinationv1.Lease); isLease && lease.Spec.RenewTime != nil {
		renewedAt = lease.Spec.RenewTime.UnixMicro()
	}
	return xxh3.HashString(fmt.Sprintf("%s/%s/%d", object.GetUID(), object.GetResourceVersion(), renewedAt))
}
