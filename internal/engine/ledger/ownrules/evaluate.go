package ownrules

import (
	"encoding/binary"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// outcome has a bit for each rule that a subject breaks, and for each whose evaluation fails. No bit is in both.
type outcome struct{ broken, failed uint64 }

// result is the outcome of all rules for one subject.
type result struct {
	outcome
	// failedInputs combines the fingerprints of the groups that have a failed rule.
	failedInputs uint64
	// unlisted has those of the broken and failed rules whose condition the report.Tracker does not store.
	unlisted uint64
}

// group is the rules of one kind of subject that read the same fields.
type group struct {
	set      *Set
	subject  rules.ObjectKind
	rules    []*ownRule
	ruleBits uint64
	reads    *expression.Reads
	// number tells the group from all others of the set.
	number     uint16
	isMemoized bool
	// isMeasure marks a group of measures, which only registers what they read.
	isMeasure bool
	// slots has the index of the group in kindState.readers of each kind that it reaches.
	slots [rules.ObjectKindCount]int
}

type resolvedObject struct {
	key    string
	object *rules.Object
}

type cachedFingerprints struct{ key, fingerprints string }

// evaluator holds the memo and the buffers of a Set.
type evaluator struct {
	memo       memo
	groupCount uint16

	resolver expression.Resolver
	subject  rules.Object
	// encodings has a buffer for each kind, because an encoding is interrupted by those of the objects that it refers to.
	encodings          [rules.ObjectKindCount][]byte
	fingerprintWriters [rules.ObjectKindCount][]byte
	lastResolved       [rules.ObjectKindCount]resolvedObject
	lastFingerprints   [rules.ObjectKindCount]cachedFingerprints
}

func (e *evaluator) takeGroupNumber() uint16 {
	e.groupCount++
	return e.groupCount
}

func (s *Set) newGroup(subject rules.ObjectKind, reads *expression.Reads) *group {
	added := &group{set: s, subject: subject, reads: reads, number: s.takeGroupNumber(), isMemoized: !reads.HasUniqueInputs()}
	for target := range subject {
		reached, isReached := &s.kinds[target], false
		for referrer := range rules.ObjectKindCount {
			if reads.Follows(referrer, target) {
				reached.isReadBy[referrer] = true
				isReached = true
			}
		}
		if isReached {
			added.slots[target] = len(reached.readers)
			reached.readers = append(reached.readers, added)
		}
	}
	return added
}

func (g *group) computeFingerprint(kind rules.ObjectKind, object *rules.Object) fingerprint {
	encoded := g.reads.AppendInputs(binary.LittleEndian.AppendUint16(g.set.encodings[kind][:0], g.number), kind, object, g)
	g.set.encodings[kind] = encoded
	return newFingerprint(encoded)
}

// AppendReference implements expression.ReferenceEncoder.
func (g *group) AppendReference(encoded []byte, reference expression.Reference) []byte {
	if cached := g.set.ensureFingerprints(reference.Kind, reference.Key); cached != "" {
		return append(encoded, g.selectFingerprint(reference.Kind, cached)...)
	}
	if object := g.set.resolve(reference); object != nil {
		return g.computeFingerprint(reference.Kind, object).appendTo(encoded)
	}
	return encoded
}

// ensureFingerprints returns the cached fingerprints of an object, or "" if it is unknown or deleted.
func (s *Set) ensureFingerprints(kind rules.ObjectKind, key string) string {
	last := &s.lastFingerprints[kind]
	if last.key == key {
		return last.fingerprints
	}
	cached := s.findFingerprints(kind, key)
	if cached == "" {
		if object := s.resolve(expression.Reference{Kind: kind, Key: key}); object != nil {
			cached = s.cacheFingerprints(kind, key, object)
		}
	}
	*last = cachedFingerprints{key, cached}
	return cached
}

func (s *Set) findFingerprints(kind rules.ObjectKind, key string) string {
	cache := &s.kinds[kind].fingerprints
	if handle := cache.Find(store.HashKey(key), key); handle != 0 {
		return cache.Get(handle).Value()
	}
	return ""
}

// computeFingerprints returns the fingerprint of object for each of its readers. It is valid until the next call for kind.
func (s *Set) computeFingerprints(kind rules.ObjectKind, object *rules.Object) string {
	computed := s.fingerprintWriters[kind][:0]
	for _, reader := range s.kinds[kind].readers {
		computed = reader.computeFingerprint(kind, object).appendTo(computed)
	}
	s.fingerprintWriters[kind] = computed
	return unsafe.String(unsafe.SliceData(computed), len(computed))
}

// cacheFingerprints adds an object that is not in the cache.
func (s *Set) cacheFingerprints(kind rules.ObjectKind, key string, object *rules.Object) string {
	cache := &s.kinds[kind].fingerprints
	return cache.Get(cache.Insert(store.HashKey(key), struct{}{}, key, s.computeFingerprints(kind, object))).Value()
}

// forgetFingerprints returns what was cached, which is valid until the end of the action.
func (s *Set) forgetFingerprints(kind rules.ObjectKind, key string) (forgotten string) {
	s.lastFingerprints[kind] = cachedFingerprints{}
	cache, hash := &s.kinds[kind].fingerprints, store.HashKey(key)
	if handle := cache.Find(hash, key); handle != 0 {
		forgotten = cache.Get(handle).Value()
		cache.Remove(hash, handle)
		s.hasGarbage = true
	}
	return forgotten
}

// isUnchangedForReaders reports that a put of a node or pool changes nothing that another subject reads.
func (s *Set) isUnchangedForReaders(kind rules.ObjectKind, object *rules.Object) bool {
	if kind == rules.PoolObject && s.kinds[rules.NodeObject].isReadBy[kind] && s.poolsByNode.findNode(object.Name) != object.Node {
		return false
	}
	return len(s.kinds[kind].readers) == 0 || s.findFingerprints(kind, object.Name) == s.computeFingerprints(kind, object)
}

// refreshFingerprints must follow a change of an object, before any subject that refers to it is evaluated. It returns the
// groups that may read another value there.
func (s *Set) refreshFingerprints(kind rules.ObjectKind, key string) (changed []*group) {
	readers := s.kinds[kind].readers
	if len(readers) == 0 {
		return nil
	}
	before := s.forgetFingerprints(kind, key)
	after := s.ensureFingerprints(kind, key)
	for _, reader := range readers {
		if before == "" || after == "" || reader.selectFingerprint(kind, before) != reader.selectFingerprint(kind, after) {
			changed = append(changed, reader)
		}
	}
	return changed
}

// selectFingerprint returns the group's part of a result of ensureFingerprints.
func (g *group) selectFingerprint(kind rules.ObjectKind, cached string) string {
	return cached[g.slots[kind]*fingerprintBytes:][:fingerprintBytes]
}

// computeResult evaluates the rules in candidates on subject.
func (s *Set) computeResult(kind rules.ObjectKind, subject *rules.Object, candidates uint64) (computed result) {
	for _, current := range s.kinds[kind].groups {
		if current.ruleBits&candidates == 0 {
			continue
		}
		inputs := current.computeFingerprint(kind, subject)
		decided := current.decide(subject, inputs)
		computed.broken |= decided.broken & candidates
		computed.failed |= decided.failed & candidates
		if decided.failed&candidates != 0 {
			computed.failedInputs ^= inputs[0]
		}
	}
	return computed
}

func (g *group) decide(subject *rules.Object, inputs fingerprint) outcome {
	if !g.isMemoized {
		return g.runRules(subject)
	}
	entry, isHit := g.set.memo.ensureEntry(inputs)
	if !isHit {
		entry.outcome = g.runRules(subject)
	}
	return entry.outcome
}

func (g *group) runRules(subject *rules.Object) (decided outcome) {
	for _, rule := range g.rules {
		if isBroken, err := rule.evaluate(g.set.newInput(subject)); err != nil {
			decided.failed |= rule.bit
		} else if isBroken {
			decided.broken |= rule.bit
		}
	}
	return decided
}

func (s *Set) newInput(subject *rules.Object) expression.Input {
	return expression.Input{Cluster: s.cluster, Subject: subject, Resolve: s.resolver}
}
