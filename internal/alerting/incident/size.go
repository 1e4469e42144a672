package incident

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The sizes besides the text. They include the indexes, and the copy that a checkpoint makes.
const (
	recordBytes  = 1792
	memberBytes  = 1280
	subjectBytes = 320
	stringBytes  = 24
)

// recordSize caches the size of a record for as long as its lists keep their lengths.
type recordSize struct {
	lengths   [3]int32
	byteCount int64
}

func measureStrings(texts []string) (byteCount int) {
	for _, text := range texts {
		byteCount += stringBytes + len(text)
	}
	return byteCount
}

func measureSubject(subject *api.IncidentSubject) int {
	byteCount := subjectBytes + len(subject.Node) + len(subject.Summary)
	for _, field := range rules.ListSubjectFields(&subject.Subject) {
		byteCount += len(*field)
	}
	return byteCount
}

func (r *Record) measureBytes() int64 {
	lengths := [...]int32{int32(len(r.Members)), int32(len(r.Tenants)), int32(len(r.Nodes))}
	if r.size.byteCount > 0 && r.size.lengths == lengths {
		return r.size.byteCount
	}
	byteCount := recordBytes + len(r.Actor) + len(r.Summary) + len(r.Description) + len(r.TenantLabel) + measureStrings(r.Tenants) + measureStrings(r.Nodes)
	for index := range r.Members {
		member := &r.Members[index]
		byteCount += memberBytes + measureSubject(&member.IncidentSubject) + measureStrings(member.Details) + measureStrings(member.Tenants)
	}
	for index := range r.Subjects {
		byteCount += measureSubject(&r.Subjects[index])
	}
	r.size = recordSize{lengths, int64(byteCount)}
	return r.size.byteCount
}

// UpdateByteCount estimates the memory of the open, delayed and resolved records. Its cost follows their number.
func (t *Tracker) UpdateByteCount() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var byteCount int64
	addRecords := func(records []*Record) {
		for _, record := range records {
			byteCount += record.measureBytes()
		}
	}
	addRecords(t.state.Resolved)
	for _, tracked := range t.state.Clusters {
		addRecords(tracked.Open)
		addRecords(tracked.Delayed)
	}
	t.byteCount.Store(byteCount)
}

// GetByteCount returns the result of the last UpdateByteCount. It does not block.
func (t *Tracker) GetByteCount() int64 { return t.byteCount.Load() }
