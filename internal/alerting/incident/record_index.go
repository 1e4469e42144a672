package incident

import (
	"iter"
	"slices"
)

// recordIndex lists, for each key, the records that have a member with it. Nearly every key has one record, which then
// takes no allocation.
type recordIndex struct {
	first   map[digest]*Record
	further map[digest][]*Record
}

func (i *recordIndex) add(key digest, record *Record) {
	if i.first == nil {
		i.first, i.further = map[digest]*Record{}, map[digest][]*Record{}
	}
	if first := i.first[key]; first == nil {
		i.first[key] = record
	} else if first != record && !slices.Contains(i.further[key], record) {
		i.further[key] = append(i.further[key], record)
	}
}

func (i *recordIndex) remove(key digest, record *Record) {
	further := i.further[key]
	switch {
	case i.first[key] != record:
	case len(further) == 0:
		delete(i.first, key)
	default:
		record = further[len(further)-1]
		i.first[key] = record
	}
	if further = removeRecord(further, record); len(further) > 0 {
		i.further[key] = further
	} else {
		delete(i.further, key)
	}
}

// find yields the records of key. Its caller must not change the index meanwhile.
func (i *recordIndex) find(key digest) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		if first := i.first[key]; first == nil || !yield(first) {
			return
		}
		for _, record := range i.further[key] {
			if !yield(record) {
				return
			}
		}
	}
}

func removeRecord(records []*Record, removed *Record) []*Record {
	if index := slices.Index(records, removed); index >= 0 {
		return slices.Delete(records, index, index+1)
	}
	return records
}
