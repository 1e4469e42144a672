package mapping

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

const (
	// maxRetainedBytes bounds stream.History.Retained before its encoding, which gives 2 KiB.
	maxRetainedBytes      = 1536
	maxRetainedValueBytes = 127
	// An entry is the hash of a cellKey, one byte for the length of the value, and the value.
	retainedHashBytes   = 8
	retainedHeaderBytes = retainedHashBytes + 1
)

var retentionFullGap = adapters.Gap{Reason: "too many pods depend on a status, PodGroup, claim or node label that was removed, so a further removal can end a charge"}

// retentionTable keeps the last value of each key of a retained index that has readers and no publisher. Its maps are
// keyed by hashCellKey.
type retentionTable struct {
	// values has the entries of stream.History.Retained, and the former value of each key in written.
	values map[uint64]string
	// readKeys has each key of values that was read.
	readKeys map[uint64]cellKey
	// written maps each key whose publishers the current commit has changed to whether it had any. It is nil during the load.
	written map[uint64]bool
	// gaps is this table's contribution to the coverage.
	gaps []adapters.Gap
}

func hashCellKey(key cellKey) uint64 { return xxh3.HashString(key.index.Name + "\x00" + key.key) }

// decodeRetentionTable ignores a malformed suffix of encoded.
func decodeRetentionTable(encoded string) retentionTable {
	table := retentionTable{values: map[uint64]string{}, readKeys: map[uint64]cellKey{}}
	entries, _ := base64.RawStdEncoding.DecodeString(encoded)
	for len(entries) >= retainedHeaderBytes {
		end := retainedHeaderBytes + int(entries[retainedHashBytes])
		if end > len(entries) {
			break
		}
		table.values[binary.BigEndian.Uint64(entries)], entries = string(entries[retainedHeaderBytes:end]), entries[end:]
	}
	return table
}

// recordWrite must precede each change of the publishers of c. Only the value from before the commit is kept, because later
// ones depend on the order of evaluation.
func (t *retentionTable) recordWrite(c *cell) {
	if c.index.EncodeValue == nil || t.written == nil {
		return
	}
	hash := hashCellKey(c.cellKey)
	if _, isWritten := t.written[hash]; isWritten {
		return
	}
	t.written[hash] = c.hasValue()
	if c.hasValue() {
		t.values[hash] = c.index.EncodeValue(c.publications[0].value)
	}
}

// addValues retains publications as if the current commit had withdrawn them.
func (t *retentionTable) addValues(publications []adapters.Publication) {
	for _, publication := range publications {
		hash := hashCellKey(cellKey{publication.Index, publication.Key})
		t.values[hash], t.written[hash] = publication.Index.EncodeValue(publication.Value), true
	}
}

func (r reader) GetRetainedValue(index *adapters.IndexID, key string) (value string, found bool) {
	table, hash := &r.graph.retention, hashCellKey(cellKey{index, key})
	if value, found = table.values[hash]; found {
		table.readKeys[hash] = cellKey{index, key}
	}
	return value, found
}

// dropTransientValues drops the values of each index with IsTransient, and queues their readers.
func (g *graph) dropTransientValues() {
	for hash, key := range g.retention.readKeys {
		if key.index.IsTransient {
			g.retention.deleteValue(hash)
			g.enqueueReaders(g.findCell(key), false)
		}
	}
}

// updateRetention ends a commit or the load. It drops the values that are not needed or do not fit, and stores the
// others in g.history. The queue must be empty, and is left empty.
func (g *graph) updateRetention() {
	table := &g.retention
	for g.dropRetainedValues() {
		g.evaluateQueue()
	}
	var entries []byte
	for _, hash := range slices.Sorted(maps.Keys(table.values)) {
		value := table.values[hash]
		entries = append(append(binary.BigEndian.AppendUint64(entries, hash), byte(len(value))), value...)
	}
	g.history.Retained = base64.RawStdEncoding.EncodeToString(entries)
	var gaps []adapters.Gap
	if len(entries)+retainedHeaderBytes+maxRetainedValueBytes > maxRetainedBytes {
		gaps = []adapters.Gap{retentionFullGap}
	}
	g.gaps.replaceGaps(table.gaps, gaps)
	table.gaps = gaps
	if table.written == nil || len(table.written) > 0 {
		table.written = map[uint64]bool{}
	}
}

// dropRetainedValues reports whether it has dropped a value that has readers, and queues those. Values of earlier
// commits take precedence, from feature.FairRetention only within a tenant.
func (g *graph) dropRetainedValues() (hasQueuedReaders bool) {
	table := &g.retention
	if len(table.values) == 0 {
		return false
	}
	hashes := slices.Sorted(maps.Keys(table.values))
	var needed []uint64
	var neededBytes int
	for _, isNew := range []bool{false, true} {
		for _, hash := range hashes {
			if table.written[hash] != isNew {
				continue
			}
			if c := g.findCell(table.readKeys[hash]); c != nil && !c.hasValue() && c.valueReaderCount > 0 {
				needed, neededBytes = append(needed, hash), neededBytes+retainedHeaderBytes+len(table.values[hash])
			} else {
				table.deleteValue(hash)
			}
		}
	}
	if neededBytes > maxRetainedBytes && g.options.FeatureVersion.Has(feature.FairRetention) {
		g.interleaveTenants(needed)
	}
	var byteCount int
	for _, hash := range needed {
		if valueBytes := len(table.values[hash]); valueBytes <= maxRetainedValueBytes && byteCount+retainedHeaderBytes+valueBytes <= maxRetainedBytes {
			byteCount += retainedHeaderBytes + valueBytes
			continue
		}
		g.enqueueReaders(g.findCell(table.readKeys[hash]), false)
		table.deleteValue(hash)
		hasQueuedReaders = true
	}
	return hasQueuedReaders
}

func (t *retentionTable) deleteValue(hash uint64) {
	delete(t.values, hash)
	delete(t.readKeys, hash)
}

// interleaveTenants sorts the keys of values that have readers by the bytes that their tenant takes up to them.
func (g *graph) interleaveTenants(hashes []uint64) {
	table := &g.retention
	tenantBytes, ranks := map[string]int{}, map[uint64]int{}
	for _, hash := range hashes {
		first := slices.MinFunc(g.findCell(table.readKeys[hash]).readers, func(a, b readerEntry) int {
			return compareSubjects(g.subjects.values[a.subjectID], g.subjects.values[b.subjectID])
		})
		var payer string
		if namespace, _, isNamespaced := strings.Cut(g.subjects.values[first.subjectID].name, "/"); isNamespaced {
			payer = adapters.FormatPayer(g.peekValues, namespace)
		}
		tenantBytes[payer] += retainedHeaderBytes + len(table.values[hash])
		ranks[hash] = tenantBytes[payer]
	}
	slices.SortStableFunc(hashes, func(a, b uint64) int { return cmp.Compare(ranks[a], ranks[b]) })
}
