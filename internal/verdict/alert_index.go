package verdict

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/codec"
	"github.com/to-harbor/plimsoll/internal/kv"
)

// The index has one bitmap for each term of each block, under the key (partition, term, block). Partitions let
// retention delete a key range, and bound the memory of a query.
const (
	partitionBlockCount = 256
	partitionAlertCount = partitionBlockCount * blockAlertCount
)

var indexPrefix = kv.NewPrefix(feedOwner, 'i')

// The fields of a term. The values are stored.
const (
	fieldActor   = 'a'
	fieldCluster = 'c'
	fieldNode    = 'n'
	fieldRule    = 'r'
	fieldTenant  = 't'
	// The entry of fieldTime holds the RaisedAt of each alert instead of a bitmap.
	fieldTime = 'T'
)

// term is a value of a filter field.
type term struct {
	field byte
	value string
}

func (t term) getPrefix(partition uint64) kv.Key {
	return codec.AppendBytes(append(indexPrefix.WithNumber(partition), t.field), t.value)
}

// appendAlertTerms appends the terms that select alert, by the meaning of api.AlertFilter.
func appendAlertTerms(terms []term, alert *api.Alert) []term {
	baseName, _ := action.SplitEpoch(alert.Cluster)
	terms = append(terms, term{fieldCluster, alert.Cluster}, term{fieldCluster, baseName}, term{fieldActor, alert.Actor}, term{fieldTenant, alert.Tenant})
	for _, rule := range alert.Rules {
		terms = append(terms, term{fieldRule, string(rule)})
	}
	for index := range alert.Evidence {
		evidence := &alert.Evidence[index]
		terms = append(terms, term{fieldNode, evidence.Node}, term{fieldNode, evidence.Subject.Node}, term{fieldTenant, evidence.Subject.Tenant})
		for _, tenant := range evidence.Tenants {
			terms = append(terms, term{fieldTenant, tenant})
		}
	}
	return terms
}

func listFilterTerms(filter *api.AlertFilter) []term {
	return []term{
		{fieldNode, filter.Node}, {fieldTenant, filter.Tenant}, {fieldCluster, filter.Cluster},
		{fieldActor, filter.Actor}, {fieldRule, string(filter.Rule)},
	}
}

// indexBlock returns the index entries of a full block.
func indexBlock(number uint64, entries []feedEntry) []kv.Entry {
	bitmaps := map[term]uint64{}
	var terms []term
	var times []byte
	previousTime := int64(0)
	for index, entry := range entries {
		terms = appendAlertTerms(terms[:0], entry.alert)
		for _, indexed := range terms {
			if indexed.value != "" {
				bitmaps[indexed] |= 1 << index
			}
		}
		times = binary.AppendUvarint(times, uint64(entry.alert.RaisedAt.UnixNano()-previousTime))
		previousTime = entry.alert.RaisedAt.UnixNano()
	}
	getKey := func(indexed term) kv.Key {
		return append(indexed.getPrefix(number/partitionBlockCount), byte(number%partitionBlockCount))
	}
	writes := []kv.Entry{{Key: getKey(term{field: fieldTime}), Value: times}}
	for indexed, bitmap := range bitmaps {
		writes = append(writes, kv.Entry{Key: getKey(indexed), Value: binary.AppendUvarint(nil, bitmap)})
	}
	return writes
}

// partitionBitmap has one bit for each alert of a partition.
type partitionBitmap [partitionBlockCount]uint64

// intersect keeps the bits that readBitmap returns for the index entries with prefix.
func (b *partitionBitmap) intersect(store *kv.Store, prefix kv.Key, readBitmap func(*codec.Decoder) uint64) error {
	var selected partitionBitmap
	if *b == selected {
		return nil
	}
	err := store.Scan(prefix, prefix.PrefixEnd(), func(entry kv.Entry) error {
		decoder, block := codec.NewDecoder(entry.Value), entry.Key[len(entry.Key)-1]
		selected[block] = b[block] & readBitmap(decoder)
		return decoder.Finish()
	})
	*b = selected
	return err
}

func matchTimes(decoder *codec.Decoder, filter *api.AlertFilter) (bitmap uint64) {
	timeFilter, nanos := api.AlertFilter{Since: filter.Since, Until: filter.Until}, int64(0)
	var alert api.Alert
	for index := range blockAlertCount {
		nanos += int64(decoder.ReadUint())
		if alert.RaisedAt = time.Unix(0, nanos); timeFilter.Matches(&alert) {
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
			if err := matches.intersect(f.store, required.getPrefix(partition), (*codec.Decoder).ReadUint); err != nil {
				return nil, err
			}
		}
	}
	if !filter.Since.IsZero() || !filter.Until.IsZero() {
		readBitmap := func(decoder *codec.Decoder) uint64 { return matchTimes(decoder, filter) }
		if err := matches.intersect(f.store, term{field: fieldTime}.getPrefix(partition), readBitmap); err != nil {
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
