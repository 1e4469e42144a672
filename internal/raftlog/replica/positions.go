package replica

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/raftlog/wal"
)

// Positions locates a checkpoint in every group's log. It round-trips through encoding/json.
type Positions struct {
	CellID uint64     `json:"cell_id"`
	Groups []Position `json:"groups"`
}

// Position is the last entry of one group that a checkpoint covers.
type Position struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// CommitTerm is a term in which the entry was known to be committed. Leaders of earlier terms may lack it.
	CommitTerm uint64     `json:"commit_term"`
	Membership Membership `json:"membership"`
}

func (p Positions) getDigest() uint64 {
	if len(p.Groups) == 0 {
		return 0
	}
	return xxh3.Hash(encodeJSON(p))
}

func (p Position) getBase() wal.Base {
	return wal.Base{Index: p.Index, Term: p.Term, Membership: encodeJSON(p.Membership)}
}

// GetPositions describes a checkpoint that covers each group through its committed index in indexes.
func (s *Set) GetPositions(indexes []uint64) (Positions, error) {
	if s.state.Cell == nil || len(indexes) != len(s.groups) {
		return Positions{}, fmt.Errorf("positions need a formed cell and %d indexes, got %d", len(s.groups), len(indexes))
	}
	positions := Positions{CellID: s.getCellID()}
	for id, index := range indexes {
		g := s.groups[id]
		if index > g.commitIndex {
			return Positions{}, fmt.Errorf("index %d of group %d is above the commit index %d", index, id, g.commitIndex)
		}
		if index < s.log.GetBase(id).Index {
			return Positions{}, fmt.Errorf("index %d of group %d: %w", index, id, ErrCompacted)
		}
		positions.Groups = append(positions.Groups, g.getPosition(index))
	}
	return positions, nil
}

func (g *group) getPosition(index uint64) Position {
	term, _ := g.set.log.GetTerm(g.id, index)
	return Position{Index: index, Term: term, CommitTerm: g.leadership.Term, Membership: g.getMembershipAt(index)}
}

// Truncate deletes log files that the durable checkpoint at positions covers.
func (s *Set) Truncate(positions Positions) {
	coveredIndexes := make([]uint64, len(s.groups))
	for id, position := range positions.Groups {
		coveredIndexes[id] = min(position.Index, s.groups[id].appliedIndex)
	}
	for id, index := range s.log.GetCompactionIndexes(coveredIndexes, s.options.RetainedBytes) {
		s.groups[id].compactThrough(index)
	}
}

func (g *group) compactThrough(index uint64) {
	if index <= g.set.log.GetBase(g.id).Index {
		return
	}
	g.processReady()
	g.set.log.Compact(g.id, g.getPosition(index).getBase())
	if index > g.appliedIndex {
		g.restartRaft()
	}
	g.markDirty()
}

// Reset moves every group that is behind a durable checkpoint from a peer up to its positions.
func (s *Set) Reset(positions Positions) error {
	s.writeAndSend()
	if err := s.moveToCheckpoint(positions); err != nil {
		return err
	}
	for _, g := range s.groups {
		g.clearReachedFloor()
	}
	s.updatePeers()
	s.scheduleFlush()
	return nil
}

func (s *Set) moveToCheckpoint(checkpoint Positions) error {
	if count := len(checkpoint.Groups); count != 0 && count != len(s.groups) {
		return fmt.Errorf("the checkpoint has %d action logs, but %d are configured", count-1, len(s.groups)-1)
	}
	// Until this node has a cell, its checkpoint may be the backup that a new cell starts from.
	owner := s.state.Cell
	if owner == nil {
		s.checkpoint = checkpoint
		owner = &cell{cellSettings: s.getCellSettings()}
	}
	positions, err := owner.resolvePositions(checkpoint)
	if err != nil {
		return err
	}
	for id, position := range positions {
		switch g := s.groups[id]; {
		case s.state.Cell == nil:
			g.replaceLog(position)
		case position.Index <= g.commitIndex:
		case g.hasEntry(position.Index, position.Term):
			g.commitPosition(position)
		default:
			g.replaceLog(position)
		}
	}
	return nil
}

// resolvePositions returns the position of checkpoint in each group of c. With no checkpoint, or with the backup that
// c was restored from, the groups have their first membership.
func (c *cell) resolvePositions(checkpoint Positions) ([]Position, error) {
	if len(checkpoint.Groups) > 0 && checkpoint.getDigest() != c.Origin {
		if checkpoint.CellID != c.ID {
			return nil, fmt.Errorf("the checkpoint is from cell %x, but this node is in cell %x; "+
				"empty its data directory and start it again", checkpoint.CellID, c.ID)
		}
		return checkpoint.Groups, nil
	}
	positions := make([]Position, c.GroupCount)
	copy(positions, checkpoint.Groups)
	for id := range positions {
		positions[id].Membership = c.FirstMembership
	}
	return positions, nil
}

// replaceLog drops all entries, and continues after position.
func (g *group) replaceLog(position Position) {
	g.set.log.Reset(g.id, position.getBase())
	g.commitPosition(position)
}

func (g *group) commitPosition(position Position) {
	state := g.set.log.GetHardState(g.id)
	if state.Term < position.CommitTerm {
		state = wal.HardState{Term: position.CommitTerm}
	}
	state.Commit = position.Index
	g.set.log.SetHardState(g.id, state)
	g.loadFromLog()
}
