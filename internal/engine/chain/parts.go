package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Assembly is a snapshot, or a transaction of several parts, that the chain has not passed. Its parts and their
// digests are in the key-value store.
type Assembly struct {
	Version       int64 `json:"version"`
	PrevVersion   int64 `json:"prev_version"`
	IsTransaction bool  `json:"is_transaction,omitempty"`
	PartCount     int   `json:"part_count"`
	ReceivedCount int   `json:"received_count"`
	// Received has bit i%8 of byte i/8 set if part i has arrived. The store cannot tell, since it may be newer.
	Received []byte `json:"received"`
	// Upload is that of the first part to arrive.
	Upload string `json:"upload,omitempty"`
	// IsMixed says that two copies of a part differ, or two parts in their upload. It is never evaluated.
	IsMixed bool `json:"is_mixed,omitempty"`
	// Growth has the most that the received parts can take in a ledger.
	Growth ledger.Growth `json:"growth"`
}

func (a Assembly) isComplete() bool { return a.ReceivedCount == a.PartCount }

func (a Assembly) hasPart(index int) bool { return a.Received[index/8]&(1<<(index%8)) != 0 }

func (a *Assembly) countPart(arrival *action.Action) {
	part, _ := describePart(arrival)
	a.Received[part.index/8] |= 1 << (part.index % 8)
	a.ReceivedCount++
	a.Growth.AddPart(arrival)
}

// Assembled is a complete action in parts. It can be read until the chain's garbage is deleted.
type Assembled struct {
	Version    int64
	IsSnapshot bool
	PartCount  int
	// ReplacesAction says that a waiting action of the same version was dropped.
	ReplacesAction bool
	// GrowthBytes is the most that the parts can take in a ledger. Only PeekSnapshot sets it.
	GrowthBytes int64
	chain       *Chain
}

// ReadPart decodes part index from the key-value store.
func (a *Assembled) ReadPart(index int) (*action.Action, error) {
	stored, _, err := readActions(a.chain.store, a.chain.getPartKey(tableParts, a.Version, index))
	if err != nil {
		return nil, err
	}
	return &stored[0], nil
}

// partDescription says which part of which kind of action an arrival is.
type partDescription struct {
	index, count  int
	isTransaction bool
}

func getUpload(part *action.Action) string {
	if snapshot, isSnapshot := part.Body.(*action.Snapshot); isSnapshot {
		return snapshot.Upload
	}
	return part.Body.(*action.Transaction).Upload
}

// describePart reports whether arrival needs an Assembly. A transaction of one part is an ordinary action.
func describePart(arrival *action.Action) (partDescription, bool) {
	index, count := arrival.GetPart()
	isSnapshot := arrival.IsSnapshot()
	return partDescription{index: index, count: count, isTransaction: !isSnapshot}, isSnapshot || count > 1
}

// newHeader returns an action with only what all parts share.
func newHeader(prevVersion int64, partCount int, isTransaction bool) *action.Action {
	if isTransaction {
		return &action.Action{PrevVersion: prevVersion, Body: &action.Transaction{Parts: partCount}}
	}
	return &action.Action{PrevVersion: prevVersion, Body: &action.Snapshot{Parts: partCount}}
}

func (c *Chain) getPartKey(table byte, version int64, part int) kv.Key {
	return kv.NewPrefix(c.owner, table).WithNumber(uint64(version)).WithNumber(uint64(part))
}

func (c *Chain) hasAssemblyUpTo(version int64) bool {
	return len(c.state.Assemblies) > 0 && c.state.Assemblies[0].Version <= version
}

// extractParts stores the parts among sorted arrivals, and returns the other actions.
// A version belongs either to an Assembly or to the queue, whichever had it first. But a snapshot that a lost gap has
// asked for can have the version of a waiting action, since the store may have no later one.
func (c *Chain) extractParts(arrivals []entry) ([]entry, error) {
	others := arrivals[:0]
	for _, arrival := range arrivals {
		index, found := slices.BinarySearchFunc(c.state.Assemblies, arrival.version, func(assembly Assembly, version int64) int {
			return cmp.Compare(assembly.Version, version)
		})
		part, isPart := describePart(arrival.action)
		isQueued := false
		if found != isPart {
			queued, err := c.state.Waiting.findFirstCopy(arrival.version)
			if err != nil {
				return nil, err
			}
			isQueued = queued.action != nil || len(others) > 0 && others[len(others)-1].version == arrival.version
		}
		if !isPart && (!found || isQueued) {
			others = append(others, arrival)
			continue
		}
		if !found {
			if isQueued && (part.isTransaction || !c.IsGapLost()) {
				c.addFault(arrival.version, api.FaultConflictingDuplicate)
				continue
			}
			c.output.HasLateArrival = c.output.HasLateArrival || isQueued
			c.state.Assemblies = slices.Insert(c.state.Assemblies, index, Assembly{
				Version: arrival.version, PrevVersion: arrival.prevVersion, IsTransaction: part.isTransaction,
				PartCount: part.count, Received: make([]byte, (part.count+7)/8), Upload: strings.Clone(getUpload(arrival.action)),
			})
		}
		if err := c.addPart(&c.state.Assemblies[index], arrival.action); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// addPart stores an arrival that has the version of assembly, unless it is a duplicate.
func (c *Chain) addPart(assembly *Assembly, arrival *action.Action) error {
	part, isPart := describePart(arrival)
	if !isPart || arrival.PrevVersion != assembly.PrevVersion || part.count != assembly.PartCount || part.isTransaction != assembly.IsTransaction {
		c.addFault(arrival.Version, api.FaultConflictingDuplicate)
		return nil
	}
	if assembly.hasPart(part.index) {
		isEqual, err := c.comparePartDigest(arrival)
		assembly.IsMixed = assembly.IsMixed || !isEqual && assembly.PartCount > 1
		return err
	}
	if getUpload(arrival) != assembly.Upload {
		assembly.IsMixed = true
		c.addFault(arrival.Version, api.FaultConflictingDuplicate)
	}
	assembly.countPart(arrival)
	return c.store.Write(
		kv.Entry{Key: c.getPartKey(tableParts, arrival.Version, part.index), Value: action.AppendBlock(nil, []*action.Action{arrival})},
		kv.Entry{Key: c.getPartKey(tablePartDigests, arrival.Version, part.index), Value: encodePartDigest(arrival)},
	)
}

func encodePartDigest(part *action.Action) []byte {
	return binary.LittleEndian.AppendUint64(nil, part.Digest())
}

// comparePartDigest reports a fault if arrival differs from the stored part. There is none if the chain passed the
// version before the part's first copy arrived.
func (c *Chain) comparePartDigest(arrival *action.Action) (isEqual bool, err error) {
	part, _ := describePart(arrival)
	stored, err := c.store.Get(c.getPartKey(tablePartDigests, arrival.Version, part.index))
	isEqual = bytes.Equal(stored, encodePartDigest(arrival))
	if stored != nil && !isEqual {
		c.addFault(arrival.Version, api.FaultConflictingDuplicate)
	}
	return isEqual, err
}

// findApplicableAssembly returns the lowest complete Assembly that may follow the end of the chain, or nil.
func (c *Chain) findApplicableAssembly(step *Step) *Assembly {
	for index := range c.state.Assemblies {
		assembly := &c.state.Assemblies[index]
		isApplicable := isLinked(assembly.PrevVersion, assembly.Version, c.state.End) && !step.IsPaused
		if !assembly.IsTransaction {
			isRetracted := !step.IsSourceGone && c.IsHighestRetracted() && assembly.Version > c.state.LastHeartbeat
			isApplicable = assembly.PrevVersion <= c.state.End || step.IsPaused || (c.IsGapLost() || c.state.HasRetraction) && !isRetracted
		}
		switch {
		case !isApplicable || !assembly.isComplete():
		case step.Guard != nil && !step.Guard.AdmitAssembly(assembly):
			c.output.HasOversizedAssembly = true
		default:
			return assembly
		}
	}
	return nil
}

// PeekSnapshot returns the lowest complete snapshot that the chain has not passed, or nil.
func (c *Chain) PeekSnapshot() *Assembled {
	for _, assembly := range c.state.Assemblies {
		if !assembly.IsTransaction && !assembly.IsMixed && assembly.isComplete() {
			return &Assembled{Version: assembly.Version, IsSnapshot: true, PartCount: assembly.PartCount, GrowthBytes: assembly.Growth.CountBytes(), chain: c}
		}
	}
	return nil
}

// takeAssembly outputs the lowest Assembly, which is complete.
func (c *Chain) takeAssembly(step *Step) error {
	assembly := c.state.Assemblies[0]
	c.output.Assembled = &Assembled{Version: assembly.Version, IsSnapshot: !assembly.IsTransaction, PartCount: assembly.PartCount, chain: c}
	c.output.Assembled.ReplacesAction = c.state.Waiting.peekVersion() == assembly.Version
	c.state.HasRetraction = c.state.HasRetraction && assembly.IsTransaction
	c.setEnd(assembly.Version)
	if !assembly.IsTransaction && c.state.HighestFault < assembly.Version {
		c.state.HighestFault = 0
	}
	return c.passAssembly(step)
}

// passAssembly moves the lowest Assembly to the history, and drops the waiting action that it replaces.
func (c *Chain) passAssembly(step *Step) error {
	c.passEntry(c.popAssembly())
	step.MaxActionCount--
	if c.state.Waiting.peekVersion() != c.state.Passed {
		return nil
	}
	replaced, err := c.popAction(step)
	if err == nil {
		c.recordReplaced(replaced)
	}
	return err
}

// popAssembly removes the lowest Assembly, and returns its version and digest.
func (c *Chain) popAssembly() entry {
	assembly := c.state.Assemblies[0]
	c.state.Assemblies = c.state.Assemblies[1:]
	// Pebble sorts all recent range deletions at each read, so one for each snapshot would take quadratic time.
	for index := range assembly.PartCount {
		if assembly.hasPart(index) {
			c.garbage = append(c.garbage, kv.Span{Start: c.getPartKey(tableParts, assembly.Version, index)})
		}
	}
	return entry{version: assembly.Version, digest: computeDigest(newHeader(assembly.PrevVersion, assembly.PartCount, assembly.IsTransaction))}
}
