package report

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// maxListBytes bounds the lists of tenants and nodes of one alert, which must fit in one entry of the control log.
// A name counts with nameOverheadBytes, as in JSON.
const (
	maxListBytes      = 4 << 20
	nameOverheadBytes = 3
)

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
				byteCount += len(name) + nameOverheadBytes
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
