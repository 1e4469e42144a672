package mapping

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// minTemplateUses is the number of similar subjects after which they get a template, which bounds its share in each.
	minTemplateUses = 8
	// maxTemplateKeys bounds templateTable.entries.
	maxTemplateKeys = 1 << 15
	// fallbackInterval is the number of subjects without a template of their own after which the fallback is replaced.
	fallbackInterval = 1024
)

// content is the bodies of a subject and its encoded object, which is empty if its functions read nothing else, so that they
// never run on it again. It is immutable.
type content struct {
	// packed is empty, or the varints of the two lengths and then both values: as a delta, unless template is nil.
	packed   []byte
	template *[]byte
}

// unpack returns the bodies, and the object only if needsObject is set.
func (c content) unpack(needsObject bool) (bodies storedBodies, object []byte) {
	if len(c.packed) == 0 {
		return nil, nil
	}
	bodyBytes, first := binary.Uvarint(c.packed)
	objectBytes, second := binary.Uvarint(c.packed[first:])
	if !needsObject {
		objectBytes = 0
	}
	data := c.packed[first+second:]
	if c.template != nil {
		data = decodeDelta(*c.template, data, int(bodyBytes+objectBytes))
	}
	return data[:bodyBytes], data[bodyBytes : bodyBytes+objectBytes]
}

func (c content) getBodies() storedBodies {
	bodies, _ := c.unpack(false)
	return bodies
}

// templateTable selects the content of an earlier subject as the template of a later one. The choice affects only the size.
// The garbage collector frees a template with the last content that uses it.
type templateTable struct {
	// entries is keyed by hashSimilarNames.
	entries map[uint64]templateEntry
	encoder deltaEncoder
	buffer  []byte
}

type templateEntry struct {
	template *[]byte
	useCount int
}

// hashSimilarNames is equal for the subjects of one group whose names differ only after the last hyphen, as replicas do.
func hashSimilarNames(s *subject) uint64 {
	prefix := s.name[:strings.LastIndexAny(s.name, "-/")+1]
	return xxh3.HashStringSeed(prefix, xxh3.HashString(s.group.name))
}

// packContent returns the next content of s. isFirstOutput reports that s had no bodies.
func (t *templateTable) packContent(s *subject, bodies storedBodies, object []byte, isFirstOutput bool) content {
	if len(bodies)+len(object) == 0 {
		return content{}
	}
	header := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64), uint64(len(bodies))), uint64(len(object)))
	if len(object) == 0 || len(bodies)+len(object) > maxDeltaInputBytes {
		return content{packed: slices.Concat(header, bodies, object)}
	}
	t.buffer = append(append(t.buffer[:0], bodies...), object...)
	template := t.selectTemplate(s, isFirstOutput && len(bodies) > 0)
	return content{slices.Concat(header, t.encoder.encodeDelta(*template, t.buffer)), template}
}

// selectTemplate may make t.buffer a template. It counts a subject once, when isNew is set.
func (t *templateTable) selectTemplate(s *subject, isNew bool) *[]byte {
	key := hashSimilarNames(s)
	entry := t.entries[key]
	if entry.template == nil && isNew {
		if entry.useCount++; entry.useCount == minTemplateUses {
			entry.template = new(slices.Clone(t.buffer))
		}
		if t.entries == nil || len(t.entries) == maxTemplateKeys {
			t.entries = map[uint64]templateEntry{}
		}
		t.entries[key] = entry
	}
	if entry.template != nil {
		return entry.template
	}
	if s.content.template != nil && !isNew {
		return s.content.template
	}
	fallback := &s.group.fallback
	if fallback.useCount%fallbackInterval == 0 {
		fallback.template = new(slices.Clone(t.buffer))
	}
	fallback.useCount++
	return fallback.template
}
