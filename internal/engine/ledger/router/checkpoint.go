package router

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// Frozen is an immutable view of a Router.
type Frozen struct {
	objects        [objectKindCount]*store.View[object]
	listings       *store.View[listing]
	namespaces     store.Table[namespace]
	policies       store.Slab[policy]
	tenants        store.Table[tenant]
	nodes          store.Table[uint64]
	pools          store.Table[struct{}]
	foreignObjects []objectRef
	seizedOwners   map[uint32][]string
	releasedClaims map[store.Handle]release
}

// Freeze returns a view, which is valid while batch.Context.HasViews is set.
func (r *Router) Freeze() *Frozen {
	d := &r.directory
	return &Frozen{
		objects:        [...]*store.View[object]{Pod: d.objects[Pod].Freeze(), Claim: d.objects[Claim].Freeze()},
		listings:       r.listings.Freeze(),
		namespaces:     d.namespaces.Freeze(),
		policies:       r.policies.Freeze(),
		tenants:        d.tenants.Freeze(),
		nodes:          d.nodes.Freeze(),
		pools:          d.pools.Freeze(),
		foreignObjects: slices.Collect(maps.Keys(r.foreignObjects)),
		seizedOwners:   maps.Clone(r.seizedOwners),
		releasedClaims: maps.Clone(r.releasedClaims),
	}
}

// GetNodeName returns the name of the node at index.
func (f *Frozen) GetNodeName(index uint32) string { return f.nodes.Name(index) }

// GetPodID returns a copy of the identifier of a pod.
func (f *Frozen) GetPodID(pod store.Handle) string {
	return string(appendID(make([]byte, 0, uidTextBytes), f.objects[Pod].Get(pod).Key()))
}

// GetPoolName returns the name of the pool at index.
func (f *Frozen) GetPoolName(index uint32) string { return f.pools.Name(index) }

// WriteDefinitions writes the namespaces and policies.
func (f *Frozen) WriteDefinitions(w *format.Writer) {
	for index, current := range f.namespaces.All() {
		if current.definition.isKnown {
			w.WriteDefinition(current.definition.getBody(f.namespaces.Name(index)))
		}
	}
	for _, current := range f.policies.All() {
		w.WriteDefinition(&action.PutPolicy{
			Namespace: f.namespaces.Name(current.namespace), Name: current.name.String(),
			FromNamespaces: decodeSelectors(current.selectors.String()), AllPods: current.hasAllPods, Public: current.isPublic,
		})
	}
}

// WriteObjects writes each object with its handle, by which later records refer to it, and then the listings. So no
// record is written from two arenas, and each arena is read in address order.
func (f *Frozen) WriteObjects(w *format.Writer) {
	f.writeObjects(w, Claim, format.TagClaim)
	f.writeObjects(w, Pod, format.TagPod)
	for _, record := range f.listings.All() {
		w.StartRecord(format.TagListing)
		w.WriteIntegers(int64(record.Header.pod), int64(record.Header.claim))
	}
}

func (f *Frozen) writeObjects(w *format.Writer, kind ObjectKind, liveTag format.Tag) {
	var previous store.Handle
	var buffer textBuffer
	for handle, record := range f.objects[kind].All() {
		tag := liveTag
		if !record.Header.isLive() {
			tag = format.TagListedClaim
		}
		w.StartRecord(tag)
		w.WriteIntegers(int64(handle - previous))
		w.WriteStrings(buffer.decodeID(record.Key()))
		if tag == liveTag {
			w.WriteStrings(buffer.decodeName(getEncodedName(kind, record)), f.namespaces.Name(record.Header.namespace), f.tenants.Name(record.Header.tenant))
		}
		if kind == Pod {
			placed := PodRecord{record}.getPlacement()
			w.WriteIntegers(placed.origin.GetStamp(), int64(placed.origin.Ordinal), int64(placed.traits))
			w.WriteStrings(f.nodes.Name(placed.node))
			w.WriteAmounts(placed.requests)
		}
		previous = handle
	}
}

// WriteDeletions writes the deletions of the namespaces that are still in force.
func (f *Frozen) WriteDeletions(w *format.Writer) {
	for index, current := range f.namespaces.All() {
		if current.isDeleted {
			w.WriteDefinition(&action.DeleteNamespace{Name: f.namespaces.Name(index)})
		}
	}
}

// WriteMarks writes what the router remembers of past actions.
func (f *Frozen) WriteMarks(w *format.Writer) {
	writeMark := func(mark writeMark, subject api.Subject) {
		if mark.isForeign {
			w.StartRecord(format.TagForeignWrite)
			w.WriteStrings(subject.Tenant, subject.Namespace, subject.Policy)
		}
	}
	for index, current := range f.namespaces.All() {
		if current.isReported {
			w.StartRecord(format.TagReportedNamespace)
			w.WriteStrings(f.namespaces.Name(index))
			w.WriteFlags(current.isExcused)
		}
		writeMark(current.write, api.Subject{Namespace: f.namespaces.Name(index)})
		for _, owner := range f.seizedOwners[index] {
			w.StartRecord(format.TagSeizedNamespace)
			w.WriteStrings(f.namespaces.Name(index), owner)
		}
	}
	for _, current := range f.policies.All() {
		writeMark(current.write, current.getWriteSubject(&f.namespaces))
	}
	for index, current := range f.tenants.All() {
		writeMark(current.quotaWrite, api.Subject{Tenant: f.tenants.Name(index)})
	}
	// They come from maps. Sorting keeps the size of the compressed output, and so a simulation, reproducible.
	slices.SortFunc(f.foreignObjects, func(a, b objectRef) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.handle, b.handle))
	})
	for _, ref := range f.foreignObjects {
		w.StartRecord(format.TagForeignObject)
		w.WriteIntegers(int64(ref.kind), int64(ref.handle))
	}
	for _, claim := range slices.Sorted(maps.Keys(f.releasedClaims)) {
		w.StartRecord(format.TagReleasedClaim)
		w.WriteIntegers(int64(claim))
		for _, required := range f.releasedClaims[claim].required {
			writeLostGrant(w, claim, required.grantKey, required.total)
		}
	}
}

// writeLostGrant writes several records if value exceeds the range of an integer.
func writeLostGrant(w *format.Writer, claim store.Handle, key grantKey, value uint128.Value) {
	for isFirst := true; isFirst || !value.IsZero(); isFirst = false {
		part := value.ClampToInt64()
		w.StartRecord(format.TagLostGrant)
		w.WriteIntegers(int64(claim), part)
		w.WriteStrings(key.pool, key.device, key.name)
		w.WriteFlags(key.isAdmin)
		value = value.Subtract(uint128.New(part))
	}
}

// Loader restores the router's records. The router must be attached, for a batch.Restore.
type Loader struct {
	router *Router
	reader *format.Reader
	// numbers holds the ascending numbers of the objects in the input, and handles their records.
	numbers [objectKindCount][]uint32
	handles [objectKindCount][]store.Handle
}

// NewLoader returns a loader that reads from reader.
func (r *Router) NewLoader(reader *format.Reader) *Loader { return &Loader{router: r, reader: reader} }

// ReadRecord restores a record, and reports whether its tag is one of the router's.
func (l *Loader) ReadRecord(tag format.Tag) bool {
	r, reader := l.router, l.reader
	switch tag {
	case format.TagClaim:
		l.readObject(Claim)
	case format.TagListedClaim:
		l.handles[Claim] = append(l.handles[Claim], r.ensureClaim(l.readObjectKey(Claim)))
	case format.TagListing:
		if pod, claim := l.readReference(Pod), l.readReference(Claim); reader.GetError() == nil {
			r.linkListing(listing{pod: pod, claim: claim})
		}
	case format.TagReportedNamespace:
		name, isExcused := reader.ReadString(), reader.ReadFlag()
		if index, found := r.directory.namespaces.Find(name); found {
			r.directory.namespaces.Get(index).isExcused = isExcused
			r.directory.namespaces.Get(index).isReported = true
		}
	case format.TagForeignWrite:
		l.readForeignWrite()
	case format.TagSeizedNamespace:
		l.readSeizedNamespace()
	case format.TagForeignObject:
		kind := ObjectKind(reader.ReadBounded(uint64(Claim)))
		if handle := l.ReadLiveObject(kind); handle != 0 {
			store.Put(&r.foreignObjects, objectRef{kind, handle}, 0)
		}
	case format.TagReleasedClaim:
		if claim := l.readReference(Claim); claim != 0 {
			store.Put(&r.releasedClaims, claim, release{})
		}
	case format.TagLostGrant:
		l.readLostGrant()
	default:
		return false
	}
	return true
}

// readObjectKey reads the number and the identifier of a new object, whose handle the caller appends to l.handles.
func (l *Loader) readObjectKey(kind ObjectKind) objectKey {
	var previous uint32
	if count := len(l.numbers[kind]); count > 0 {
		previous = l.numbers[kind][count-1]
	}
	number, id := previous+l.reader.ReadUint32(), l.reader.ReadString()
	key := l.router.work.textBuffer.uid.newObjectKey(kind, id)
	if number <= previous || id == "" || l.router.directory.findObject(key) != 0 {
		l.reader.Fail("object identifier %q is empty or repeated, or its number %d is not above %d", id, number, previous)
	}
	l.numbers[kind] = append(l.numbers[kind], number)
	return key
}

// ReadPod restores a format.TagPod record in this stage.
func (l *Loader) ReadPod() store.Handle { return l.readObject(Pod) }

func (l *Loader) readObject(kind ObjectKind) (handle store.Handle) {
	r := l.router
	key, displayName := l.readObjectKey(kind), l.reader.ReadString()
	restored := object{namespace: r.ensureNamespace(l.reader.ReadString())}
	parent := r.directory.namespaces.Get(restored.namespace)
	restored.tenant = parent.tenant
	if tenantName := l.reader.ReadString(); tenantName != parent.tenantName.String() {
		restored.tenant = r.ensureTenant(tenantName)
	}
	if encodedName, reader := r.work.textBuffer.encodeName(displayName), l.reader; kind == Claim {
		handle = r.insertObject(key, encodedName, restored, 0)
	} else {
		handle = r.insertPod(key, encodedName, restored, &placement{
			origin: batch.NewOrigin(reader.ReadStamp(), reader.ReadUint32()), traits: batch.PodTraits(reader.ReadBounded(uint64(batch.AllPodTraits))),
			node: r.ensureNode(reader.ReadString()), requests: reader.ReadAmounts(),
		})
	}
	l.handles[kind] = append(l.handles[kind], handle)
	r.resetNamespaceChanges()
	return handle
}

func (l *Loader) readLostGrant() {
	reader := l.reader
	claim := l.readReference(Claim)
	state, isReleased := l.router.releasedClaims[claim]
	value, key := reader.ReadInteger(), grantKey{reader.ReadCopy(), reader.ReadCopy(), reader.ReadCopy(), reader.ReadFlag()}
	read := grant{key, uint128.New(value)}
	index, isRepeated := slices.BinarySearchFunc(state.required, read, compareGrantKeys)
	switch {
	case !isReleased || isRepeated && state.required[index].total.ClampToInt64() < math.MaxInt64:
		reader.Fail("a lost grant on device %q is repeated, or its claim is not released", key.device)
	case isRepeated:
		state.required[index].total = state.required[index].total.Add(read.total)
	default:
		state.required = slices.Insert(state.required, index, read)
		l.router.releasedClaims[claim] = state
		l.router.byteCount += grants{read}.countBytes()
	}
}

// RestoreAdminEntry records that a live claim has an admin entry.
func (l *Loader) RestoreAdminEntry(claim store.Handle) {
	if l.router.getObject(Claim, claim).tenant == NoTenant {
		store.Put(&l.router.adminClaims, claim, struct{}{})
	}
}

func (l *Loader) readForeignWrite() {
	subject := api.Subject{Tenant: l.reader.ReadString(), Namespace: l.reader.ReadString(), Policy: l.reader.ReadString()}
	if subject.Tenant != "" {
		l.router.ensureTenant(subject.Tenant)
	}
	if mark := l.router.findDefinitionWrite(subject); mark != nil && subject != (api.Subject{}) {
		mark.isForeign = true
	} else {
		l.reader.Fail("a foreign write refers to the unknown namespace %q or policy %q", subject.Namespace, subject.Policy)
	}
}

// readReference returns the object whose number is the next field, or the zero handle after an error.
func (l *Loader) readReference(kind ObjectKind) store.Handle {
	number := l.reader.ReadUint32()
	index, found := slices.BinarySearch(l.numbers[kind], number)
	if !found {
		l.reader.Fail("record refers to the unknown object number %d", number)
		return 0
	}
	return l.handles[kind][index]
}

// ReadLiveObject reads a reference to a live object. It returns the zero handle after an error.
func (l *Loader) ReadLiveObject(kind ObjectKind) store.Handle {
	handle := l.readReference(kind)
	if handle != 0 && !l.router.getObject(kind, handle).isLive() {
		l.reader.Fail("record refers to claim %q, which is not live", l.router.directory.GetID(kind, handle))
		return 0
	}
	return handle
}

// ReadNewPool reads the name of a pool that has no index yet, and returns its index.
func (l *Loader) ReadNewPool() uint32 {
	name := l.reader.ReadString()
	if _, found := l.router.directory.pools.Find(name); found {
		l.reader.Fail("pool %q is repeated", name)
	}
	return l.router.ensurePool(name)
}
