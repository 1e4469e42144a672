package report

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// maxListBytes bounds the JSON of the lists of tenants and nodes of one alert. A move and a drain copy the alert in one command
// of the control log, which has at most 2 MiB, and can have 512 KiB of other alerts.
const maxListBytes = 1 << 20

// countJSONBytes returns at least the size of name in a JSON array.
func countJSONBytes(name string) int {
	const delimiterBytes, escapeBytes = len(`"",`), len(`\u0000`)
	byteCount := delimiterBytes + len(name)
	for _, character := range name {
		if character < ' ' || strings.ContainsRune("\"\\<>&\u2028\u2029\ufffd", character) {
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

// boundLists sets a.HasCompleteLists if it has a long list. It truncates those instead without allowsLongLists, or
// beyond maxListBytes.
func (a *Activation) boundLists(allowsLongLists bool) {
	byteCount := 0
	a.visitLists(func(list *[]string, truncatedLength int) {
		if len(*list) >= truncatedLength {
			for _, name := range *list {
				byteCount += countJSONBytes(name)
			}
		}
	})
	if a.HasCompleteLists = allowsLongLists && byteCount > 0 && byteCount <= maxListBytes; a.HasCompleteLists || byteCount == 0 {
		return
	}
	a.visitLists(func(list *[]string, truncatedLength int) {
		if len(*list) > truncatedLength {
			*list = slices.Clone((*list)[:truncatedLength])
		}
	})
}
