package ownrules

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// touchDependents touches the objects through which a rule can see a change of the one that is given.
func (s *Set) touchDependents(kind rules.ObjectKind, key string) {
	isReadBy := &s.kinds[kind].isReadBy
	switch kind {
	case rules.NamespaceObject:
		changed := s.refreshFingerprints(kind, key)
		index, found := s.contents.FindIndex(kind, key)
		if !found {
			return
		}
		s.invalidateExemptions(kind, index)
		mayChangeTenants := s.reporter.IsAdoption() && len(s.kinds[rules.PodObject].rules)+len(s.kinds[rules.ClaimObject].rules) > 0
		if (mayChangeTenants || s.isReachable(index, changed)) && s.contents.HasObjects(index) {
			s.namespaceMembers.visit(s.contents, key, s.touchDependent)
		}
	case rules.NodeObject:
		if index, found := s.contents.FindIndex(kind, key); found {
			s.invalidateExemptions(kind, index)
		}
		if len(s.refreshFingerprints(kind, key)) == 0 {
			return
		}
		if isReadBy[rules.PodObject] {
			s.contents.VisitReferrers(kind, key, func(id string) { s.touchDependent(rules.PodObject, id) })
		}
		for pool := range s.poolsByNode.pools.All(key) {
			s.touchDependent(rules.PoolObject, s.poolsByNode.nodes.GetKey(pool))
		}
	case rules.PoolObject:
		if s.kinds[rules.NodeObject].isReadBy[kind] {
			s.indexPool(key)
		}
		if len(s.refreshFingerprints(kind, key)) > 0 {
			s.contents.VisitReferrers(kind, key, func(id string) { s.touchDependent(rules.ClaimObject, id) })
		}
	case rules.ClaimObject:
		if len(s.refreshFingerprints(kind, key)) > 0 {
			s.touchListingPods(key)
		}
	}
}

func (s *Set) touchListingPods(claim string) {
	if s.kinds[rules.ClaimObject].isReadBy[rules.PodObject] {
		s.contents.VisitReferrers(rules.ClaimObject, claim, func(id string) { s.touchDependent(rules.PodObject, id) })
	}
}

// poolIndex has the pools of each node, if a rule reads the node of a pool. A deleted pool is added when a claim
// resolves it, and may be kept after the ledger has forgotten it.
type poolIndex struct {
	// nodes maps a pool to its node, and pools a node to the records of nodes.
	nodes records.Table
	pools records.Multimap
}

// findNode returns the node of a pool, or "".
func (x *poolIndex) findNode(pool string) string {
	if record := x.nodes.Find(pool); record != 0 {
		return x.nodes.GetValue(record)
	}
	return ""
}

func (s *Set) indexPool(name string) {
	index := &s.poolsByNode
	if record := index.nodes.Find(name); record != 0 {
		index.pools.Remove(index.nodes.GetValue(record), record)
		index.nodes.Remove(record)
	}
	if pool := s.resolve(expression.Reference{Kind: rules.PoolObject, Key: name}); pool != nil {
		index.ensure(name, pool.Node)
	}
}

func (x *poolIndex) ensure(pool, node string) {
	if node != "" && x.nodes.Find(pool) == 0 {
		x.pools.Add(node, x.nodes.Add(pool, node))
	}
}

func (x *poolIndex) free() {
	x.nodes.Free()
	x.pools.Free()
}

func (x *poolIndex) reclaim() {
	x.nodes.Reclaim(false)
	x.pools.Reclaim(false)
}

// namespaceIndex lists the pods and claims of each namespace. A rule seldom reads a change of a namespace that has any,
// so the index is built for the first, and dropped once maintaining it has cost as much as building it.
type namespaceIndex struct {
	// members is nil while there is no index. A value has the router.HashID of each object of one of placedKinds. It may repeat
	// one, or keep one that is gone.
	members          map[string]*[len(placedKinds)][]store.Hash
	remainingUpdates int
	// pending has the objects that the current action states. Their namespace is known only once they are recorded.
	pending []byte
}

func appendMember(encoded []byte, kind rules.ObjectKind, id string) []byte {
	return append(binary.LittleEndian.AppendUint16(append(encoded, byte(kind)), uint16(len(id))), id...)
}

func visitMembers(encoded []byte, visit func(kind rules.ObjectKind, id string)) {
	const headerBytes = 3
	for len(encoded) > 0 {
		end := headerBytes + int(binary.LittleEndian.Uint16(encoded[1:]))
		visit(rules.ObjectKind(encoded[0]), string(encoded[headerBytes:end]))
		encoded = encoded[end:]
	}
}

func (x *namespaceIndex) addPending(kind rules.ObjectKind, id string) {
	if x.members == nil {
		return
	}
	x.pending = appendMember(x.pending, kind, id)
	x.remainingUpdates--
	if x.remainingUpdates < 0 {
		*x = namespaceIndex{}
	}
}

func (x *namespaceIndex) indexPending(contents Contents) {
	visitMembers(x.pending, func(kind rules.ObjectKind, id string) {
		var object rules.Object
		if contents.ReadIdentity(kind, id, &object) {
			x.insert(kind, id, object.Namespace)
		}
	})
	x.pending = x.pending[:0]
}

func (x *namespaceIndex) insert(kind rules.ObjectKind, id, namespace string) {
	members := x.members[namespace]
	if members == nil {
		members = new([len(placedKinds)][]store.Hash)
		x.members[strings.Clone(namespace)] = members
	}
	hashes := &members[slices.Index(placedKinds[:], kind)]
	*hashes = append(*hashes, router.HashID(id))
}

// visit passes visit the pods and claims of namespace, with repeats.
func (x *namespaceIndex) visit(contents Contents, namespace string, visit func(kind rules.ObjectKind, id string)) {
	if x.members == nil {
		x.members = map[string]*[len(placedKinds)][]store.Hash{}
		for _, kind := range placedKinds {
			contents.VisitAll(kind, func(id, namespace string) {
				x.insert(kind, id, namespace)
				x.remainingUpdates++
			})
		}
	}
	members := x.members[namespace]
	if members == nil {
		return
	}
	for index, kind := range placedKinds {
		for _, hash := range members[index] {
			contents.VisitByHash(kind, hash, func(id, actualNamespace string) {
				if actualNamespace == namespace {
					visit(kind, id)
				}
			})
		}
	}
}
