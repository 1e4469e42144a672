package ledger

import (
	"cmp"
	"maps"
	"math/bits"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/owner"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/trackers"
)

// EstimateGrowth returns the most that the objects of an action, or of one part of it, add to CountBytes. That leaves
// out the conditions of anything but listed claims, the rows that Growth samples, and EstimateRelinkGrowth.
func EstimateGrowth(a *action.Action) (count int64) {
	for _, change := range listChanges(a) {
		count += router.EstimateGrowth(change) + tenant.EstimateGrowth(change) + owner.EstimateGrowth(change) + trackers.EstimateGrowth(change)
	}
	return count + trackers.EstimateAncestorGrowth(listChanges(a))
}

// EstimateRelinkGrowth returns the size of the accounts that a can open by giving a charged counter other ancestors.
// That does not follow from the size of a.
func (l *Ledger) EstimateRelinkGrowth(a *action.Action) (count int64) {
	defer runtime.KeepAlive(l)
	for _, change := range listChanges(a) {
		count += l.trackers.EstimateRelinkGrowth(change)
	}
	return min(count, l.EstimateMaxRelinkGrowth())
}

// EstimateMaxRelinkGrowth returns the highest EstimateRelinkGrowth of any action.
func (l *Ledger) EstimateMaxRelinkGrowth() int64 { return l.trackers.EstimateMaxRelinkGrowth() }

// maxSampledRows gives Growth a standard error of under 5% of the size of the implied rows.
const maxSampledRows = 1024

// The sizes of implied rows besides their names. Those of a device and a counter include a condition.
const (
	impliedScopeBytes   = 640
	impliedCounterBytes = 224
	// A name is stored in its row, and in the subject of the condition.
	impliedTextFactor = 2
)

// Growth estimates what an action in parts adds to CountBytes. Such an action is evaluated in one step, however large
// it is, so this estimate also has its implied rows: the namespaces, nodes, pools, devices and counters that it names
// but does not state. Many objects name the same row, so the distinct ones are counted, by sampling their hashes.
//
// It round-trips through encoding/json, and does not depend on the order of the parts. A copy is immutable.
type Growth struct {
	// ObjectBytes is the sum of EstimateGrowth.
	ObjectBytes int64 `json:"object_bytes"`
	// Rows has every row whose hash starts with SampleBits zero bits, sorted by hash.
	Rows       []SampledRow `json:"rows,omitempty"`
	SampleBits int          `json:"sample_bits,omitempty"`
	// ParentFamilies has a bit for each index of action.Families in which a counter may have a parent.
	ParentFamilies uint32 `json:"parent_families,omitempty"`
	// HasDefinitions reports that a part puts or deletes a named counter.
	HasDefinitions bool `json:"has_definitions,omitempty"`
}

// SampledRow is an element of Growth.Rows.
type SampledRow struct {
	Hash uint64 `json:"hash"`
	// Bytes is 0 if a part states the row, which ObjectBytes then includes.
	Bytes int64 `json:"bytes,omitempty"`
	// Family, unless it is 0, is the bit of Growth.ParentFamilies without which the row does not exist.
	Family uint32 `json:"family,omitempty"`
}

// CountBytes returns the estimate for the parts that were added.
func (g Growth) CountBytes() int64 {
	var sampledBytes int64
	for _, row := range g.Rows {
		if row.Family&^g.ParentFamilies == 0 {
			sampledBytes += row.Bytes
		}
	}
	return g.ObjectBytes + sampledBytes<<g.SampleBits
}

// AddPart adds a part of a snapshot or a transaction.
func (g *Growth) AddPart(part *action.Action) {
	g.ObjectBytes += EstimateGrowth(part)
	if !part.IsSnapshot() {
		g.ParentFamilies = ^uint32(0) // Only a snapshot states every definition.
	}
	sampler := rowSampler{Growth: g, rows: make(map[uint64]SampledRow, len(g.Rows))}
	for _, row := range g.Rows {
		sampler.rows[row.Hash] = row
	}
	for _, change := range listChanges(part) {
		sampler.addChange(change)
	}
	g.Rows = slices.SortedFunc(maps.Values(sampler.rows), func(a, b SampledRow) int { return cmp.Compare(a.Hash, b.Hash) })
}

// rowSampler holds Growth.Rows by hash while a part is added.
type rowSampler struct {
	*Growth
	rows map[uint64]SampledRow
}

// rowName identifies a row by a chain of names.
type rowName struct {
	hash      uint64
	textBytes int
}

// The roots of the names.
var namespaceRoot, nodeRoot, poolRoot = rowName{hash: 1}, rowName{hash: 2}, rowName{hash: 3}

func (n rowName) extend(name string) rowName {
	return rowName{xxh3.HashStringSeed(name, n.hash), n.textBytes + len(name)}
}

func getFamilyBit(family action.Family) uint32 { return 1 << slices.Index(action.Families, family) }

func (s *rowSampler) addChange(change action.Body) {
	switch body := change.(type) {
	case *action.PutNamespace:
		s.addStatedRows(namespaceRoot.extend(body.Name), nil)
	case *action.PutNode:
		s.addStatedRows(nodeRoot.extend(body.Name), body.Capacity)
	case *action.PutPool:
		pool := poolRoot.extend(body.Name)
		s.addStatedRows(pool, nil)
		for index := range body.Devices {
			s.addStatedRows(pool.extend(body.Devices[index].Name), body.Devices[index].Capacity)
		}
	case *action.PutPolicy:
		s.addImpliedRows(namespaceRoot.extend(body.Namespace), nil)
	case *action.Bind:
		// The counters of the namespace stand for those of its tenant.
		s.addImpliedRows(namespaceRoot.extend(body.Namespace), body.Requests)
		s.addImpliedRows(nodeRoot.extend(body.Node), body.Requests)
	case *action.Allocate:
		s.addImpliedRows(namespaceRoot.extend(body.Namespace), nil)
		for index := range body.Devices {
			entry := &body.Devices[index]
			pool := poolRoot.extend(entry.Pool)
			s.addImpliedRows(pool, nil)
			s.addImpliedRows(pool.extend(entry.Device), entry.Amounts)
		}
	case *action.PutCounter:
		s.HasDefinitions = true
		if body.Parent != "" {
			s.ParentFamilies |= getFamilyBit(body.Family)
		}
	case *action.DeleteCounter:
		s.HasDefinitions = true
	case *action.PutCharges:
		for index := range body.Charges {
			s.addAncestorRows(&body.Charges[index])
		}
	}
}

func (s *rowSampler) addStatedRows(scope rowName, counters action.Amounts) {
	s.addRow(SampledRow{Hash: scope.hash})
	for _, counter := range counters {
		s.addRow(SampledRow{Hash: scope.extend(counter.Name).hash})
	}
}

func (s *rowSampler) addImpliedRows(scope rowName, counters action.Amounts) {
	s.addRow(SampledRow{Hash: scope.hash, Bytes: int64(impliedScopeBytes + impliedTextFactor*scope.textBytes)})
	for _, counter := range counters {
		name := scope.extend(counter.Name)
		s.addRow(SampledRow{Hash: name.hash, Bytes: int64(impliedCounterBytes + impliedTextFactor*name.textBytes)})
	}
}

// addAncestorRows adds the accounts that a charge opens in the ancestors of its counter, unless EstimateGrowth has them.
func (s *rowSampler) addAncestorRows(charge *action.Charge) {
	if trackers.HasFewCounters(charge.Family) {
		return
	}
	family := getFamilyBit(charge.Family)
	counter := rowName{hash: uint64(family) << 32}.extend(charge.Counter)
	for _, amount := range charge.Amounts {
		s.addRow(SampledRow{Hash: counter.extend(amount.Name).hash, Bytes: trackers.EstimateAncestorAccounts(amount.Name), Family: family})
	}
}

func (s *rowSampler) isSampled(hash uint64) bool { return bits.LeadingZeros64(hash) >= s.SampleBits }

func (s *rowSampler) addRow(added SampledRow) {
	if !s.isSampled(added.Hash) {
		return
	}
	if known, found := s.rows[added.Hash]; found && known.Bytes <= added.Bytes {
		return
	}
	s.rows[added.Hash] = added
	for len(s.rows) > maxSampledRows {
		s.SampleBits++
		maps.DeleteFunc(s.rows, func(hash uint64, _ SampledRow) bool { return !s.isSampled(hash) })
	}
}
