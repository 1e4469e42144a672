package report

import (
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// An encoded subject has each field up to the last non-empty one, followed by fieldEnd. A zero byte within a field is
// escaped. So encoded subjects sort as rules.CompareSubjects does.
const (
	fieldEnd    = "\x00\x01"
	escapedZero = "\x00\xff"
)

func appendSubject(encoded []byte, subject *api.Subject) []byte {
	end := len(encoded)
	for _, field := range rules.ListSubjectFields(subject) {
		if *field != "" {
			encoded = append(encoded, strings.ReplaceAll(*field, "\x00", escapedZero)...)
			end = len(encoded) + len(fieldEnd)
		}
		encoded = append(encoded, fieldEnd...)
	}
	return encoded[:end]
}

// decodeSubject returns a subject that shares no memory with encoded.
func decodeSubject(encoded string) (subject api.Subject) {
	encoded = strings.Clone(encoded)
	for _, field := range rules.ListSubjectFields(&subject) {
		var escaped string
		escaped, encoded, _ = strings.Cut(encoded, fieldEnd)
		*field = strings.ReplaceAll(escaped, escapedZero, "\x00")
	}
	return subject
}
