package report

import (
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// DetachEvidence replaces each string of evidence and of tenants that aliases a heap by a copy, in one allocation. Views
// return such strings, so this must precede both the end of the batch and any output.
func DetachEvidence(evidence []api.Evidence, tenants []string) {
	aliases, byteCount := listAliases(make([]*string, 0, typicalAliasCount), evidence, tenants), 0
	for _, text := range aliases {
		byteCount += len(*text)
	}
	var copies strings.Builder
	copies.Grow(byteCount)
	for _, text := range aliases {
		copies.WriteString(*text)
		*text = copies.String()[copies.Len()-len(*text):]
	}
}

// typicalAliasCount is the size of a buffer on the stack.
const typicalAliasCount = 64

// listAliases appends the strings that alias a heap.
func listAliases(aliases []*string, evidence []api.Evidence, tenants []string) []*string {
	regions := offheap.ListRegions()
	visitAll := func(texts ...*string) {
		for _, text := range texts {
			if regions.HasString(*text) {
				aliases = append(aliases, text)
			}
		}
	}
	visitList := func(texts []string) {
		for index := range texts {
			visitAll(&texts[index])
		}
	}
	visitList(tenants)
	for index := range evidence {
		current := &evidence[index]
		fields := rules.ListSubjectFields(&current.Subject)
		visitAll(fields[:]...)
		visitAll(&current.Summary, &current.Change, &current.Node)
		visitList(current.Tenants)
		if current.Counter != nil {
			visitAll(&current.Counter.Unit)
		}
		for offset := range current.Holders {
			holder := &current.Holders[offset]
			visitAll(&holder.Holder, &holder.Pod, &holder.Claim, &holder.Namespace, &holder.Name, &holder.Tenant, &holder.Device)
		}
	}
	return aliases
}
