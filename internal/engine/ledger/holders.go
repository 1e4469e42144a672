package ledger

import (
	"cmp"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// HolderID identifies a pod or a claim.
type HolderID struct {
	ID      string
	IsClaim bool
}

// GetHolderID returns the identifier of holding.
func GetHolderID(holding *api.Holding) HolderID {
	return HolderID{cmp.Or(holding.Claim, holding.Pod), holding.Claim != ""}
}

// FindHolder describes a live pod or claim, without times. It returns nil unless that matches filter.
func (l *Ledger) FindHolder(id HolderID, filter api.HolderFilter) *api.Holding {
	kind := router.Pod
	if id.IsClaim {
		kind = router.Claim
	}
	handle := l.pipeline.router.GetDirectory().FindLiveObject(kind, id.ID)
	if handle == 0 {
		return nil
	}
	return l.describeHolder(kind, handle, filter)
}

// ListHolders describes the holders that match filter, in no order and without times. It gives up, with isComplete
// unset, once it has examined more than maxExaminedCount pods and claims. Only Node and Pool select from an index.
func (l *Ledger) ListHolders(filter api.HolderFilter, maxExaminedCount int) (holders []*api.Holding, isComplete bool) {
	for kind, handle := range l.iterateCandidates(filter) {
		if maxExaminedCount--; maxExaminedCount < 0 {
			return nil, false
		}
		if holding := l.describeHolder(kind, handle, filter); holding != nil {
			holders = append(holders, holding)
		}
	}
	return holders, true
}

// IterateHolders is ListHolders without a bound, and without a list. The ledger must not change meanwhile.
func (l *Ledger) IterateHolders(filter api.HolderFilter) iter.Seq[*api.Holding] {
	return func(yield func(*api.Holding) bool) {
		for kind, handle := range l.iterateCandidates(filter) {
			if holding := l.describeHolder(kind, handle, filter); holding != nil && !yield(holding) {
				return
			}
		}
	}
}

// DescribeDefaultUnits returns a text that changes whenever the units of the pods on unknown nodes do.
func (l *Ledger) DescribeDefaultUnits() string {
	units, isKnown := l.pipeline.owners.FindDefaultUnits()
	if !isKnown {
		return ""
	}
	var text strings.Builder
	text.WriteString("known")
	for _, unit := range units.Unpack() {
		text.WriteString("\x00" + unit.Key + "\x00" + unit.Value)
	}
	description := text.String()
	l.finishRead(&description)
	return description
}

// IsAdoptable reports whether a put_namespace can change the tenant of the objects in the namespace name.
func (l *Ledger) IsAdoptable(name string) bool {
	return l.pipeline.router.GetDirectory().IsAdoptable(name)
}

// iterateCandidates yields, once each, a superset of the objects that match filter.
func (l *Ledger) iterateCandidates(filter api.HolderFilter) iter.Seq2[router.ObjectKind, store.Handle] {
	directory, owners := l.pipeline.router.GetDirectory(), l.pipeline.owners
	return func(yield func(router.ObjectKind, store.Handle) bool) {
		if filter.Node == "" && filter.Pool == "" {
			for _, kind := range []router.ObjectKind{router.Pod, router.Claim} {
				for handle := range directory.IterateLiveObjects(kind) {
					if !yield(kind, handle) {
						return
					}
				}
			}
			return
		}
		var claims []store.Handle
		if index, found := directory.FindPool(filter.Pool); found && filter.Pool != "" {
			claims = owners.ListPoolClaims(index)
		}
		if filter.Pool == "" {
			for index := range owners.IterateHostedPools(filter.Node) {
				claims = append(claims, owners.ListPoolClaims(index)...)
			}
		}
		if index, found := directory.FindNode(filter.Node); found && filter.Pool == "" {
			for _, handle := range owners.IterateNodePods(index) {
				if !yield(router.Pod, handle) {
					return
				}
			}
		}
		slices.Sort(claims)
		for _, handle := range slices.Compact(claims) {
			if !yield(router.Claim, handle) {
				return
			}
		}
	}
}

func matchesFilter(expected, actual string) bool { return expected == "" || expected == actual }

func (l *Ledger) describeHolder(kind router.ObjectKind, handle store.Handle, filter api.HolderFilter) *api.Holding {
	directory := l.pipeline.router.GetDirectory()
	if !matchesFilter(filter.Tenant, directory.GetTenantName(directory.GetTenant(kind, handle))) || kind == router.Pod && filter.Pool+filter.Device != "" {
		return nil
	}
	identity := directory.DescribeObject(kind, handle)
	holding := &api.Holding{Pod: identity.Pod, Claim: identity.Claim, Namespace: identity.Namespace, Name: identity.Name, Tenant: identity.Tenant}
	defer l.finishRead(holding)
	if kind == router.Pod {
		if l.pipeline.owners.DescribePlacement(handle, holding); !matchesFilter(filter.Node, holding.Node) {
			return nil
		}
		return holding
	}
	for entry := range l.pipeline.tenants.GetRecords().IterateEntries(handle) {
		held := l.pipeline.owners.DescribeHold(entry)
		if matchesFilter(filter.Node, held.Node) && matchesFilter(filter.Pool, held.Pool) && matchesFilter(filter.Device, held.Device) {
			holding.Devices = append(holding.Devices, held)
		}
	}
	if len(holding.Devices) == 0 {
		return nil
	}
	slices.SortFunc(holding.Devices, func(a, b api.HeldDevice) int {
		return cmp.Or(cmp.Compare(a.StartVersion, b.StartVersion), cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Hold, b.Hold))
	})
	holding.StartVersion = holding.Devices[0].StartVersion
	return holding
}

// Thaw releases the view, and returns a ledger with its contents, which the caller must close.
func (f *Frozen) Thaw() (*Ledger, error) {
	reader, writer := io.Pipe()
	cluster, written := f.cluster, make(chan struct{})
	go func() {
		defer close(written)
		_, err := f.WriteTo(writer)
		writer.CloseWithError(err)
	}()
	copied, err := Load(reader, cluster, Options{})
	reader.Close()
	<-written
	return copied, err
}
