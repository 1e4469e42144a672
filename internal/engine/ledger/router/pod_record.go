package router

import (
	"encoding/binary"
	"unsafe"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// A pod has one record, which all stages read. Its flags are its batch.PodTraits, and object.link is its node. Its value
// is a podPrefix, the length of its requests as a varint, the packed requests, and the encoded display name.
//
// A changed pod gets a new record, so only the slots and object.firstListing are ever written.

// podPrefix is not aligned.
type podPrefix struct {
	origin batch.Origin
	// tenantSlot belongs to the tenant ledger, and ownerSlot to the counter owner of the node.
	tenantSlot, ownerSlot uint32
}

const (
	podPrefixBytes = int(unsafe.Sizeof(podPrefix{}))
	// typicalPodBytes is the size of a record with a UID, a generated name and three requests.
	typicalPodBytes = 88
)

// placement is what a bind decides of a pod.
type placement struct {
	origin   batch.Origin
	node     uint32
	traits   batch.PodTraits
	requests amount.Packed
}

// encodePod returns the value of a record, which is valid until the next call.
func (w *Workspace) encodePod(placed *placement, encodedName string) string {
	prefix := podPrefix{origin: placed.origin}
	value := w.podValue[:0]
	value = append(value, (*[podPrefixBytes]byte)(unsafe.Pointer(&prefix))[:]...)
	value = append(binary.AppendUvarint(value, uint64(len(placed.requests))), placed.requests...)
	value = append(value, encodedName...)
	w.podValue = value
	return aliasString(value)
}

// splitPodValue returns the requests and the encoded name in the value of a record.
func splitPodValue(value string) (requests amount.Packed, encodedName string) {
	length, start := int(value[podPrefixBytes]), podPrefixBytes+1
	if length >= 0x80 {
		longLength, byteCount := binary.Uvarint(unsafe.Slice(unsafe.StringData(value), len(value))[podPrefixBytes:])
		length, start = int(longLength), podPrefixBytes+byteCount
	}
	return amount.Packed(value[start : start+length]), value[start+length:]
}

// getEncodedName returns the display name of a live pod or claim.
func getEncodedName(kind ObjectKind, record *store.Record[object]) string {
	if kind == Claim {
		return record.Value()
	}
	_, encodedName := splitPodValue(record.Value())
	return encodedName
}

// PodRecord is a pod. It stays readable until ReclaimObjects, even if a later change has removed or replaced it.
type PodRecord struct{ record *store.Record[object] }

// GetPod returns the record of a pod.
func (d *Directory) GetPod(handle store.Handle) PodRecord {
	return PodRecord{d.objects[Pod].Get(handle)}
}

// PrefetchPod queues the record of a pod.
func (d *Directory) PrefetchPod(p *store.Prefetcher, handle store.Handle) {
	p.AddRange(unsafe.Pointer(d.objects[Pod].Get(handle)), typicalPodBytes)
}

func (p PodRecord) getPrefix() *podPrefix {
	return (*podPrefix)(unsafe.Pointer(unsafe.StringData(p.record.Value())))
}

func (p PodRecord) getPlacement() placement {
	return placement{p.GetOrigin(), p.GetNode(), batch.PodTraits(p.record.Flags), p.GetRequests()}
}

// GetOrigin returns the change that added the pod's charges.
func (p PodRecord) GetOrigin() batch.Origin { return p.getPrefix().origin }

// GetNode returns the index of the pod's node.
func (p PodRecord) GetNode() uint32 { return p.record.Header.link }

// GetTenant returns the pod's frozen tenant.
func (p PodRecord) GetTenant() uint32 { return p.record.Header.tenant }

// GetNamespace returns the index of the pod's namespace.
func (p PodRecord) GetNamespace() uint32 { return p.record.Header.namespace }

// GetRequests returns amounts that alias the record.
func (p PodRecord) GetRequests() amount.Packed {
	requests, _ := splitPodValue(p.record.Value())
	return requests
}

// IsUntrusted reports whether the pod has the trait batch.Untrusted.
func (p PodRecord) IsUntrusted() bool { return batch.PodTraits(p.record.Flags)&batch.Untrusted != 0 }

// GetTenantSlot returns the one field that the pod's tenant ledger owns.
func (p PodRecord) GetTenantSlot() *uint32 { return &p.getPrefix().tenantSlot }

// GetOwnerSlot returns the one field that the counter owner of the node owns.
func (p PodRecord) GetOwnerSlot() *uint32 { return &p.getPrefix().ownerSlot }

// DescribePod returns the identity of a pod, with the version of its placement.
func (d *Directory) DescribePod(handle store.Handle, context *batch.Context) api.Holder {
	identity := d.DescribeObject(Pod, handle)
	identity.Version = context.GetVersion(d.GetPod(handle).GetOrigin().GetStamp())
	return identity
}
