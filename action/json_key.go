package action

import (
	"encoding/binary"
	"slices"
	"strings"
)

// keyPattern recognizes the usual spelling of a key, such as `"name":`, by comparing two words.
type keyPattern struct {
	words, masks [2]uint64
	length       int
}

// newKeyPattern returns a pattern that matches nothing if name is too long.
func newKeyPattern(name string) (pattern keyPattern) {
	text := `"` + name + `":`
	if len(text) > 16 {
		return keyPattern{words: [2]uint64{1}}
	}
	for index := range len(text) {
		pattern.words[index/8] |= uint64(text[index]) << (index % 8 * 8)
		pattern.masks[index/8] |= 0xff << (index % 8 * 8)
	}
	pattern.length = len(text)
	return pattern
}

func (p *keyPattern) matches(first, second uint64) bool {
	return first&p.masks[0] == p.words[0] && second&p.masks[1] == p.words[1]
}

var bodyKeyPatterns = func() (patterns [len(kindNames)]keyPattern) {
	for kind, name := range kindNames {
		patterns[kind] = newKeyPattern(name)
	}
	return patterns
}()

// resolveKey is resolveName for the key at offset, and also returns the offset of its value. Most writers keep the
// order of the schema, so it first tries the fields from expectedIndex on, and then the frequent bodies.
func resolveKey(line []byte, offset int, s *schema, expectedIndex int) (index int, kind Kind, next int) {
	if offset <= len(line)-16 {
		text := line[offset : offset+16 : offset+16]
		first, second := binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[8:])
		for index = expectedIndex; index < len(s.fields); index++ {
			if key := &s.fields[index].key; key.matches(first, second) {
				return index, 0, skipSpace(line, offset+key.length)
			}
		}
		for kind = KindAllocate; kind <= KindUnbind; kind++ {
			if key := &bodyKeyPatterns[kind]; key.matches(first, second) {
				return -1, kind, skipSpace(line, offset+key.length)
			}
		}
	}
	name, next := scanKey(line, offset)
	index, kind = resolveName(s, name)
	return index, kind, next
}

// resolveName returns the index of a field, or else -1 and the kind of a body, which is invalid if name is neither.
func resolveName(s *schema, name string) (int, Kind) {
	if index := s.findField(name); index >= 0 {
		return index, 0
	}
	if kind := slices.Index(kindNames[:], name); kind > 0 {
		return -1, Kind(kind)
	}
	if snakeCase, found := snakeCaseNames[name]; found {
		return resolveName(s, snakeCase)
	}
	return -1, 0
}

// snakeCaseNames maps the lowerCamelCase spelling of every field and body to its name.
var snakeCaseNames = func() map[string]string {
	names := map[string]string{}
	addName := func(name string) {
		words := strings.Split(name, "_")
		for index, word := range words[1:] {
			words[index+1] = strings.ToUpper(word[:1]) + word[1:]
		}
		if len(words) > 1 {
			names[strings.Join(words, "")] = name
		}
	}
	for _, name := range kindNames {
		addName(name)
	}
	var addFields func(s *schema)
	addFields = func(s *schema) {
		for _, f := range s.fields {
			addName(f.name)
			if f.items != nil {
				addFields(f.items)
			}
		}
	}
	addFields(actionSchema)
	for _, row := range kindTable[1:] {
		addFields(row.schema)
	}
	return names
}()
