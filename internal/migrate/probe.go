package migrate

import (
	"errors"
	"slices"

	"github.com/to-harbor/plimsoll/internal/migrate/legacy"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// Probe finds out whether release 0.1.0 started the control log of a node that has no checkpoint. The first entry with
// data decides. Its methods must be called on the loop.
type Probe struct {
	Log *replica.Set

	// readIndex is the last entry that is known to be empty.
	readIndex uint64
	// endIndex, unless it is 0, was the commit index of the cell after this node had started. Release 0.1.0 cannot
	// commit an entry after it.
	endIndex                    uint64
	isBusy, isDecided, isLegacy bool
}

// Poll returns the answer if it is known, and otherwise works towards it.
func (p *Probe) Poll() (isLegacy, isDecided bool) {
	commitIndex := p.Log.GetCommitIndex(replica.ControlGroup)
	switch {
	case p.isBusy || p.isDecided:
	case p.readIndex+1 < p.Log.GetStatus().Groups[replica.ControlGroup].FirstIndex:
		p.isDecided = true // Reading the deleted entries would make the log ask for a peer's checkpoint.
	case p.readIndex < commitIndex:
		p.isBusy = true
		p.Log.Read(replica.ControlGroup, p.readIndex+1, commitIndex, readBytes, p.handleEntries)
	case p.endIndex == 0:
		p.isBusy = true
		p.Log.ReadIndex(replica.ControlGroup, p.handleEndIndex)
	case p.readIndex >= p.endIndex:
		p.isDecided = true
	}
	return p.isLegacy, p.isDecided
}

func (p *Probe) handleEndIndex(index uint64, err error) {
	p.isBusy = false
	if err == nil && index > 0 {
		p.endIndex = index
		p.Poll()
	}
}

// handleEntries leaves it to the reader of the log to report that its start is gone.
func (p *Probe) handleEntries(entries []replica.Entry, err error) {
	p.isBusy = false
	if err != nil {
		p.isDecided = errors.Is(err, replica.ErrCompacted)
		return
	}
	p.readIndex += uint64(len(entries))
	if first := slices.IndexFunc(entries, func(entry replica.Entry) bool { return len(entry.Data) > 0 }); first >= 0 {
		p.isDecided = true
		p.isLegacy = legacy.IsControlEntry(entries[first].Data)
	}
	p.Poll()
}
