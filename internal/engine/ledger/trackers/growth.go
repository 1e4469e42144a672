package trackers

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/namedcounter"
)

// Sizes for EstimateGrowth, with their shares of the indexes.
const (
	// A name is stored up to textFactor times, in records and in the keys of indexes.
	textFactor   = 4
	recordBytes  = 1024
	accountBytes = 256
)

// EstimateGrowth returns the most that a change adds to CountBytes, apart from the accounts of a counter's ancestors.
func EstimateGrowth(change action.Body) int64 {
	recordCount, accountCount := 1, 0
	switch body := change.(type) {
	case *action.PutNode:
		recordCount += len(body.Retained)
	case *action.PutPool:
		for index := range body.Devices {
			if body.Devices[index].UUID != "" {
				recordCount++
			}
		}
		if recordCount == 1 && !body.Retain && !body.Incomplete {
			return int64(accountBytes + len(body.Name))
		}
	case *action.Bind:
		if len(body.HostAccess)+len(body.UnchargedRequests) == 0 {
			return 0
		}
	case *action.Allocate:
		// Only the state says whether an entry has a UUID, and measuring each claim would slow down every source.
		return int64(len(body.Devices)) * accountBytes * 2
	case *action.PutCounter:
		accountCount = len(body.Limits) + len(body.LendLimits) + len(body.BorrowLimits)
	case *action.PutCharges:
		if body.Pod != "" {
			recordCount++
		}
		for _, charge := range body.Charges {
			accountCount += 1 + len(charge.Amounts)
		}
	case *action.PutRoleBinding:
		accountCount = len(body.SubjectNamespaces)
	default:
		return 0
	}
	return int64(textFactor*action.MeasureBody(change) + recordCount*recordBytes + accountCount*accountBytes)
}

// accountName identifies the accounts for whose ancestors one reservation is made.
type accountName struct {
	family            action.Family
	counter, resource string
}

// EstimateAncestorGrowth returns the size of the accounts that the changes of one action can open in ancestors.
// In a family that HasFewCounters, each reserves its own. Those of another share one reservation for each resource.
func EstimateAncestorGrowth(changes []action.Body) (byteCount int64) {
	var reserved map[accountName]bool
	reserve := func(family action.Family, counter string, amounts action.Amounts) {
		if !HasFewCounters(family) {
			counter = ""
		}
		for _, amount := range amounts {
			if name := (accountName{family, counter, amount.Name}); !reserved[name] {
				byteCount += EstimateAncestorAccounts(amount.Name)
				if reserved != nil {
					reserved[name] = true
				}
			}
		}
	}
	if len(changes) > 1 {
		reserved = map[accountName]bool{}
	}
	for _, change := range changes {
		switch body := change.(type) {
		case *action.PutCounter:
			if body.Parent != "" {
				reserve(body.Family, body.Name, body.Limits)
			}
		case *action.PutCharges:
			for _, charge := range body.Charges {
				reserve(charge.Family, charge.Counter, charge.Amounts)
			}
		}
	}
	return byteCount
}

// HasFewCounters reports that the counters of family are few and nested. Those of another can be as many as the pods.
func HasFewCounters(family action.Family) bool {
	return family == action.FamilyQueue || family == action.FamilyCohort
}

// EstimateAncestorAccounts returns the size of the accounts of resource in all ancestors of one counter.
func EstimateAncestorAccounts(resource string) int64 {
	return namedcounter.MaxDepth * int64(accountBytes+len(resource))
}

// EstimateRelinkGrowth returns the size of the accounts that change can open by giving a counter other ancestors.
func (s *Set) EstimateRelinkGrowth(change action.Body) int64 {
	switch body := change.(type) {
	case *action.PutCounter:
		return estimateAncestors(s.counters.CountRelinkedAccounts(body.Family, body.Name, body.Parent))
	case *action.DeleteCounter:
		return estimateAncestors(s.counters.CountRelinkedAccounts(body.Family, body.Name, ""))
	default:
		return 0
	}
}

// EstimateMaxRelinkGrowth returns the highest EstimateRelinkGrowth of any changes together.
func (s *Set) EstimateMaxRelinkGrowth() int64 { return estimateAncestors(s.counters.CountAccounts()) }

func estimateAncestors(accountCount int) int64 {
	return int64(accountCount) * namedcounter.MaxDepth * accountBytes
}
