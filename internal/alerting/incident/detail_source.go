package incident

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
)

// In a storm the same subjects recur in alert after alert, and each replaces the details of their members long before
// anybody reads those. So a member that recurs keeps what its details are made of, in a buffer that it reuses.

// maxDetailSourceBytes is about twice the evidence of a counter with five holders. Larger evidence is described at once.
const maxDetailSourceBytes = 2 << 10

// detailSource is the encoded arguments of describeEvidence. It is empty if the member's text has the details.
type detailSource []byte

func visitDetailSource(c alertcodec.Coder, alert *api.Alert, evidence *api.Evidence) {
	var noField alertcodec.Field
	for _, text := range [...]*string{&alert.Cluster, &alert.Actor, &alert.DeletedBy, &alert.Kind} {
		c.VisitText(noField, text)
	}
	c.VisitFlag(noField, &alert.ActorInferred)
	alertcodec.VisitInteger(c, noField, &alert.Version)
	alertcodec.VisitEvidence(c, evidence)
}

func (s detailSource) listDetails() []string {
	var alert api.Alert
	var evidence api.Evidence
	// The bytes never leave the process, so they are what setDetailSource wrote.
	_ = alertcodec.DecodeBinary(s, func(c alertcodec.Coder) { visitDetailSource(c, &alert, &evidence) })
	return describeEvidence(alert, &evidence)
}

func (l *memberList) getDetailSource(index int) detailSource {
	if index < len(l.detailSources) {
		return l.detailSources[index]
	}
	return nil
}

// setDetailSource reports whether the slot at index now has the source of member's details. Otherwise it has none.
func (l *memberList) setDetailSource(index int, member *Member, isDeferred bool) bool {
	var source detailSource
	if isDeferred && member.alert != nil {
		source = alertcodec.AppendPlainBinary(l.getDetailSource(index)[:0], func(c alertcodec.Coder) { visitDetailSource(c, member.alert, member.evidence) })
	}
	if len(source) > maxDetailSourceBytes {
		source = nil
	}
	if source != nil && index >= len(l.detailSources) {
		l.detailSources = append(l.detailSources, make([]detailSource, index+1-len(l.detailSources))...)
	}
	if index < len(l.detailSources) {
		l.detailSources[index] = source
	}
	return source != nil
}

func (l *memberList) measureDetailSources() (byteCount int) {
	for _, source := range l.detailSources {
		byteCount += stringBytes + cap(source)
	}
	return byteCount
}
