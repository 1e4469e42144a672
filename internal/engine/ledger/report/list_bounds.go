package report

import (
	"slices"
	"unicode/utf8"

	"github.com/to-harbor/plimsoll/api"
)

// maxListBytes bounds the JSON of the lists of tenants and nodes of one alert. A move and a drain copy the alert in one command
// of the control log, which has at most 2 MiB, and can have 512 KiB of other alerts.
const maxListBytes = 1 << 20

const delimiterBytes, escapeBytes = len(`"",`), len(`\u0000`)

// isEscaped marks the printable ASCII characters that JSON escapes.
var isEscaped = [utf8.RuneSelf]bool{'"': true, '\\': true, '<': true, '>': true, '&': true}

// countMaxJSONBytes returns at least countJSONBytes(name), without reading name.
func countMaxJSONBytes(name string) int { return delimiterBytes + escapeBytes*len(name) }

// countJSONBytes returns at least the size of name in a JSON array.
func countJSONBytes(name string) int {
	byteCount := delimiterBytes + len(name)
	for _, character := range name {
		if character < ' ' || int(character) < len(isEscaped) && isEscaped[character] || character == '\u2028' || character == '\u2029' || character == '\ufffd' {
			byteCount += escapeBytes - 1
		}
	}
	return byteCount
}

// visitLists visits each list of tenants and nodes, with the length that it has if it is truncated.
func (a *Activation) visitLists(visit func(list *[]string, truncatedLength int)) {
	visit(&a.Tenants, api.MaxAlertTenants)
	for index := range a.Evidence {
		visit(&a.Evidence[index].Tenants, api.MaxAlertTenants)
		visit((*[]string)(&a.Evidence[index].Nodes), api.MaxListedNodes)
	}
	for index := range a.OmittedEvidence {
		visit(&a.OmittedEvidence[index].Tenants, api.MaxAlertTenants)
		visit((*[]string)(&a.OmittedEvidence[index].Nodes), api.MaxListedNodes)
	}
}

// measureLongLists returns the sum of countBytes over the names of the lists that have at least their truncated length.
func (a *Activation) measureLongLists(countBytes func(name string) int) (byteCount int) {
	a.visitLists(func(list *[]string, truncatedLength int) {
		if len(*list) >= truncatedLength {
			for _, name := range *list {
				byteCount += countBytes(name)
			}
		}
	})
	return byteCount
}

// boundLists sets a.HasCompleteLists if it has a long list. It truncates those instead without allowsLongLists, or
// beyond maxListBytes.
func (a *Activation) boundLists(allowsLongLists bool) {
	byteCount := a.measureLongLists(countMaxJSONBytes)
	if allowsLongLists && byteCount > maxListBytes {
		byteCount = a.measureLongLists(countJSONBytes)
	}
	if a.HasCompleteLists = allowsLongLists && byteCount > 0 && byteCount <= maxListBytes; a.HasCompleteLists || byteCount == 0 {
		return
	}
	a.visitLists(func(list *[]string, truncatedLength int) {
		if len(*list) > truncatedLength {
			*list = slices.Clone((*list)[:truncatedLength])
		}
	})
}
