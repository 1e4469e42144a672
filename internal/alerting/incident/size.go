package incident

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The sizes besides the text. They include the indexes, and the copy that a checkpoint makes.
const (
	recordBytes  = 1792
	memberBytes  = 384
	subjectBytes = 320
	// groupClusterBytes includes a typical summary and list of tenants.
	groupClusterBytes = 512
	stringBytes       = 24
)

// recordSize caches the size of a record without its members, for as long as its lists keep their lengths.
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
	if lengths := [...]int32{int32(len(r.Subjects)), int32(len(r.Tenants)), int32(len(r.Nodes))}; r.size.byteCount == 0 || r.size.lengths != lengths {
		byteCount := recordBytes + len(r.Actor) + len(r.Summary) + len(r.Description) + len(r.TenantLabel) + measureStrings(r.Tenants) + measureStrings(r.Nodes)
		for index := range r.Subjects {
			byteCount += measureSubject(&r.Subjects[index])
		}
		r.size = recordSize{lengths, int64(byteCount)}
	}
	if r.Membership != nil {
		return r.size.byteCount + int64(groupClusterBytes*len(r.Membership.Clusters))
	}
	return r.size.byteCount + int64(memberBytes*len(r.members.slots)+cap(r.members.text)+r.members.measureDetailSources())
}

func measureRecords(records []*Record) (byteCount int64) {
	for _, record := range records {
		byteCount += record.measureBytes()
	}
	return byteCount
}

// UpdateByteCount estimates the memory of the open, delayed and resolved records. It visits only the clusters whose
// records have changed.
func (t *Tracker) UpdateByteCount() {
	t.updateSchedule()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byteCount.Store(t.state.schedule.byteCount + t.state.resolvedBytes)
}

// GetByteCount returns the result of the last UpdateByteCount. It does not block.
func (t *Tracker) GetByteCount() int64 { return t.byteCount.Load() }
