package ledger

import (
	"maps"
	"runtime"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// Frozen is an immutable view of a Ledger.
type Frozen struct {
	objects  [objectKindCount]*store.View[object]
	listings *store.View[listing]
	// pods and entries have one element for each shard.
	pods       []*store.View[podRecord]
	entries    []*store.View[entryRecord]
	namespaces store.Table[namespace]
	policies   store.Slab[policy]
	tenants    store.Table[tenant]
	nodes      store.Table[node]
	pools      store.Table[pool]

	cluster        string
	version        int64
	coverage       []action.CoverageGap
	foreignWrites  map[api.Subject]struct{}
	foreignObjects map[objectRef]struct{}
	// release decrements Ledger.viewCount once.
	release func()
}

// Freeze returns a view of the current state, which later calls of Apply do not change. It copies the rows of
// namespaces, policies, tenants, nodes and pools. Until the view is written or garbage collected, the ledger does not
// reuse the space of its pods and claims, and copies the devices of a pool before it first changes them.
func (l *Ledger) Freeze() *Frozen {
	viewCount := l.viewCount
	viewCount.Add(1)
	l.freezeCount, l.hasViews = l.freezeCount+1, true
	frozen := &Frozen{
		listings: l.listings.Freeze(), namespaces: l.namespaces.Freeze(), policies: l.policies.Clone(),
		tenants: l.tenants.Freeze(), nodes: l.nodes.Freeze(), pools: l.pools.Freeze(),
		cluster: l.cluster, version: l.version, coverage: l.coverage,
		foreignWrites: maps.Clone(l.router.foreignWrites), foreignObjects: maps.Clone(l.router.foreignObjects),
		release: sync.OnceFunc(func() { viewCount.Add(-1) }),
	}
	for kind := range l.objects {
		frozen.objects[kind] = l.objects[kind].Freeze()
	}
	for shard := range l.records {
		frozen.pods = append(frozen.pods, l.records[shard].pods.Freeze())
		frozen.entries = append(frozen.entries, l.records[shard].entries.Freeze())
	}
	runtime.AddCleanup(frozen, func(release func()) { release() }, frozen.release)
	return frozen
}

func (f *Frozen) releaseRecords() {
	f.release()
	*f = Frozen{}
}
