package cluster

type pinnedGroup struct {
	Memory
	highestVersion int64
}

// pinnedInput is the decoded input to which the unspilled actions of an epoch may refer.
type pinnedInput struct {
	groups []pinnedGroup
	// groups[:measuredCount] have outlasted a step. byteCount measures them.
	measuredCount, byteCount int
	// passedVersion is that of the last call of releaseThrough.
	passedVersion int64
}

// releaseThrough releases the groups whose actions a chain has all passed at version.
func (p *pinnedInput) releaseThrough(version int64) {
	first := p.measuredCount
	if version > p.passedVersion {
		first = 0
	}
	p.passedVersion = version
	kept := p.groups[:first]
	for index := first; index < len(p.groups); index++ {
		group, isMeasured := p.groups[index], index < p.measuredCount
		if group.highestVersion > version {
			kept = append(kept, group)
			if !isMeasured {
				p.byteCount += group.MeasureBytes()
			}
			continue
		}
		if isMeasured {
			p.byteCount -= group.MeasureBytes()
		}
		group.Release()
	}
	clear(p.groups[len(kept):])
	p.groups = kept
	p.measuredCount = len(kept)
}

// releaseAll releases every group, once no action waits in memory.
func (p *pinnedInput) releaseAll() {
	const maxKeptCapacity = 64
	for _, group := range p.groups {
		group.Release()
	}
	clear(p.groups)
	*p = pinnedInput{groups: p.groups[:0]}
	if cap(p.groups) > maxKeptCapacity {
		p.groups = nil
	}
}
