package verdict

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// The index has one bitmap for each term of each block, under the key (partition, term, block). Partitions let
// retention delete a key range, and bound the memory of a query.
const (
	partitionBlockCount = 256
	partitionAlertCount = partitionBlockCount * blockAlertCount
	// A block of a storm names hundreds of tenants and nodes, and each key costs the publisher about 2 µs. So a block
	// with more than bucketCount terms has one entry for each bucket of terms instead. The value is stored.
	bucketCount = 64
	// A block with runs has only stormBucketCount buckets, whose numbers follow those of the others. The value is stored.
	stormBucketCount = 8
)

var indexPrefix = kv.NewPrefix(feedOwner, 'i')

// The fields of a term. The values are stored.
const (
	fieldActor   = 'a'
	fieldCluster = 'c'
	fieldNode    = 'n'
	fieldRule    = 'r'
	fieldTenant  = 't'
	fieldAnyNode = 'N'
	// fieldAnyTenant is stored only with feature.AnyTenantIndex.
	fieldAnyTenant = 'E'
	// The entry of fieldTime holds the RaisedAt of each alert instead of a bitmap.
	fieldTime = 'T'
	// The value of fieldBucket is the number of a bucket, and its entry holds terms with their bitmaps.
	fieldBucket = 'B'
)

// term is a value of a filter field.
type term struct {
	field byte
	value string
}

func (t term) getPrefix(partition uint64) kv.Key {
	return codec.AppendBytes(append(indexPrefix.WithNumber(partition), t.field), t.value)
}

// selectBucket returns the number of the bucket of the value with hash.
func selectBucket(hash uint64, isStorm bool) byte {
	if isStorm {
		return byte(bucketCount + hash%stormBucketCount)
	}
	return byte(hash % bucketCount)
}

func newBucketTerm(bucket byte) term { return term{fieldBucket, string([]byte{bucket})} }

// findBitmap returns the bitmap of t in the entry of a bucket, or 0.
func (t term) findBitmap(decoder *codec.Decoder) (bitmap uint64) {
	for range decoder.ReadCount() {
		field, value, listed := decoder.ReadUint(), decoder.ReadBytes(), decoder.ReadUint()
		if field == uint64(t.field) && string(value) == t.value {
			bitmap = listed
		}
	}
	return bitmap
}

// anyNodeTerm selects the alerts that match every node.
var anyNodeTerm = term{fieldAnyNode, "*"}

// anyTenantTerm selects the alerts whose list of tenants may be truncated, which match every tenant.
var anyTenantTerm = term{fieldAnyTenant, "*"}

// appendTerm appends field and value, unless value is empty.
func appendTerm(terms []byte, field byte, value string) []byte {
	if value == "" {
		return terms
	}
	return codec.AppendBytes(append(terms, field), value)
}

func appendTerms(terms []byte, field byte, values ...string) []byte {
	for _, value := range values {
		terms = appendTerm(terms, field, value)
	}
	return terms
}

func appendNodeTerms(terms []byte, nodes api.NodeList, isComplete bool) []byte {
	if !isComplete && nodes.IsFull() {
		return appendTerm(terms, anyNodeTerm.field, anyNodeTerm.value)
	}
	return appendTerms(terms, fieldNode, nodes...)
}

// appendAlertTerms appends the terms that select alert, by the meaning of api.AlertFilter.
func appendAlertTerms(terms []byte, alert *api.Alert) []byte {
	baseName, _ := action.SplitEpoch(alert.Cluster)
	terms = appendTerm(appendTerms(terms, fieldCluster, alert.Cluster, baseName), fieldActor, alert.Actor)
	terms = appendTerms(appendTerm(terms, fieldTenant, alert.Tenant), fieldTenant, alert.Tenants...)
	if alert.MayOmitTenants() {
		terms = appendTerm(terms, anyTenantTerm.field, anyTenantTerm.value)
	}
	for _, rule := range alert.Rules {
		terms = appendTerm(terms, fieldRule, string(rule))
	}
	for _, omitted := range alert.OmittedEvidence {
		terms = appendNodeTerms(terms, omitted.Nodes, alert.HasCompleteLists)
	}
	for index := range alert.Evidence {
		evidence := &alert.Evidence[index]
		terms = appendTerms(appendNodeTerms(terms, evidence.Nodes, alert.HasCompleteLists), fieldNode, evidence.Node, evidence.Subject.GetNode())
		terms = appendTerms(appendTerm(terms, fieldTenant, evidence.Subject.Tenant), fieldTenant, evidence.Tenants...)
	}
	return terms
}

func listFilterTerms(filter *api.AlertFilter) []term {
	return []term{
		{fieldNode, filter.Node}, {fieldTenant, filter.Tenant}, {fieldCluster, filter.Cluster},
		{fieldActor, filter.Actor}, {fieldRule, string(filter.Rule)},
	}
}

// posting has one bit for each alert of a block that a term selects.
type posting struct {
	// term is encoded as by appendTerm.
	term   []byte
	bitmap uint64
	// successor is the index of the term that last followed this one.
	successor int
}

// blockIndexer reuses its buffers for one block after the other.
type blockIndexer struct {
	// postings is in the order of their first alerts. indexes has the index of each by its term.
	postings []posting
	indexes  map[string]int
	buckets  [bucketCount + stormBucketCount]struct {
		count uint64
		data  []byte
	}
}

func (x *blockIndexer) collectPostings(entries []feedEntry, hasAnyTenantIndex bool) {
	if x.indexes == nil {
		x.indexes = map[string]int{}
	}
	previous := -1
	for alertIndex := range entries {
		for encoded := range entries[alertIndex].iterateTerms() {
			if encoded[0] == fieldAnyTenant && !hasAnyTenantIndex {
				continue
			}
			previous = x.findPosting(encoded, previous)
			x.postings[previous].bitmap |= 1 << alertIndex
		}
	}
}

// findPosting returns the index of the posting of encoded, which it adds if necessary. previous is that of the preceding
// term, or -1. The alerts of a storm list nearly the same tenants in the same order, so most terms need no lookup.
func (x *blockIndexer) findPosting(encoded []byte, previous int) int {
	if previous >= 0 {
		if expected := x.postings[previous].successor; bytes.Equal(x.postings[expected].term, encoded) {
			return expected
		}
	}
	key := unsafe.String(&encoded[0], len(encoded)) // An entry is immutable.
	index, found := x.indexes[key]
	if !found {
		index = len(x.postings)
		x.indexes[key] = index
		x.postings = append(x.postings, posting{term: encoded})
	}
	if previous >= 0 {
		x.postings[previous].successor = index
	}
	return index
}

// appendIndexEntries appends the index entries of a full block.
func (x *blockIndexer) appendIndexEntries(writes []kv.Entry, block *unwrittenBlock) []kv.Entry {
	number, entries := block.number, block.entries
	firstIndex, prefix := len(writes), indexPrefix.WithNumber(number/partitionBlockCount)
	addEntry := func(encodedTerm, value []byte) {
		writes = append(writes, kv.Entry{Key: slices.Concat(prefix, encodedTerm, []byte{byte(number % partitionBlockCount)}), Value: value})
	}
	var times []byte
	previousTime := int64(0)
	for index := range entries {
		nanos := entries[index].raisedAt.UnixNano()
		times, previousTime = binary.AppendUvarint(times, uint64(nanos-previousTime)), nanos
	}
	addEntry([]byte{fieldTime, 0}, times)

	x.collectPostings(entries, block.hasAnyTenantIndex)
	for _, listed := range x.postings {
		if len(x.postings) <= bucketCount {
			addEntry(listed.term, binary.AppendUvarint(nil, listed.bitmap))
			continue
		}
		bucket := &x.buckets[selectBucket(xxh3.Hash(codec.NewDecoder(listed.term[1:]).ReadBytes()), block.hasRuns)]
		bucket.count++
		bucket.data = binary.AppendUvarint(append(bucket.data, listed.term...), listed.bitmap)
	}
	for index := range x.buckets {
		if bucket := &x.buckets[index]; bucket.count > 0 {
			value := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+len(bucket.data)), bucket.count)
			addEntry([]byte{fieldBucket, 1, byte(index)}, append(value, bucket.data...))
			bucket.count, bucket.data = 0, bucket.data[:0]
		}
	}
	clear(x.indexes)
	clear(x.postings)
	x.postings = x.postings[:0]
	// The store's memory table inserts a key next to the previous one without a new search.
	slices.SortFunc(writes[firstIndex:], func(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

// partitionBitmap has one bit for each alert of a partition.
type partitionBitmap [partitionBlockCount]uint64

// indexReader selects the index entries of a term, and returns the bitmap of one.
type indexReader struct {
	term
	readBitmap func(*codec.Decoder) uint64
}

func (t term) listReaders() []indexReader {
	hash := xxh3.HashString(t.value)
	return []indexReader{
		{t, (*codec.Decoder).ReadUint}, {newBucketTerm(selectBucket(hash, false)), t.findBitmap}, {newBucketTerm(selectBucket(hash, true)), t.findBitmap},
	}
}

// intersect keeps the bits that any of readers returns.
func (b *partitionBitmap) intersect(store *kv.Store, partition uint64, readers ...indexReader) error {
	var selected partitionBitmap
	if *b == selected {
		return nil
	}
	for _, reader := range readers {
		prefix := reader.getPrefix(partition)
		err := store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
			decoder, block := codec.NewDecoder(entry.Value), entry.Key[len(entry.Key)-1]
			selected[block] |= b[block] & reader.readBitmap(decoder)
			return decoder.Finish()
		})
		if err != nil {
			return err
		}
	}
	*b = selected
	return nil
}

func matchTimes(decoder *codec.Decoder, filter *api.AlertFilter) (bitmap uint64) {
	timeFilter, nanos := api.AlertFilter{Since: filter.Since, Until: filter.Until}, int64(0)
	var alert api.Alert
	for index := range blockAlertCount {
		nanos += int64(decoder.ReadUint())
		alert.RaisedAt = time.Unix(0, nanos)
		if timeFilter.Matches(&alert) {
			bitmap |= 1 << index
		}
	}
	return bitmap
}

// appendIndexedMatches appends the matching seqs in (after, upTo], which are in full blocks of one partition.
func (f *feed) appendIndexedMatches(seqs []uint64, filter *api.AlertFilter, after, upTo uint64) ([]uint64, error) {
	partition := after / partitionAlertCount
	var matches partitionBitmap
	for block := range matches {
		matches[block] = math.MaxUint64
	}
	for _, required := range listFilterTerms(filter) {
		if required.value != "" {
			readers := required.listReaders()
			switch required.field {
			case fieldNode:
				readers = append(readers, anyNodeTerm.listReaders()...)
			case fieldTenant:
				readers = append(readers, anyTenantTerm.listReaders()...)
			}
			if err := matches.intersect(f.store, partition, readers...); err != nil {
				return nil, err
			}
		}
	}
	if !filter.Since.IsZero() || !filter.Until.IsZero() {
		readBitmap := func(decoder *codec.Decoder) uint64 { return matchTimes(decoder, filter) }
		if err := matches.intersect(f.store, partition, indexReader{term{field: fieldTime}, readBitmap}); err != nil {
			return nil, err
		}
	}
	for block, bitmap := range matches {
		for ; bitmap != 0; bitmap &= bitmap - 1 {
			seq := partition*partitionAlertCount + uint64(block*blockAlertCount+bits.TrailingZeros64(bitmap)) + 1
			if after < seq && seq <= upTo {
				seqs = append(seqs, seq)
			}
		}
	}
	return seqs, nil
}
