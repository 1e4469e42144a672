package pipeline

// An action that waits behind a gap takes a few bytes on disk, and its alert several hundred. So refusing input does not keep the
// disk from filling.

// minHeldOutputBytes is several hundred alerts. A storm that arrives live has less, and admission bounds it.
const minHeldOutputBytes = 1 << 20

// SetDiskLow says whether disks of the cell are near their reserve. The backlogs of alerts are then not published, which stops
// their clusters. All other results are, so that the checkpoints and the configuration that free the disks can proceed.
func (p *Pipeline) SetDiskLow(isLow bool) {
	if isLow == p.proposer.isDiskLow {
		return
	}
	p.proposer.isDiskLow = isLow
	for _, r := range p.listRunners() {
		r.reserveOutput(nil, r.reservedBytes)
		p.proposer.addRunner(r)
		r.updateLoad()
		r.schedule()
	}
	p.proposer.advance()
}

// heldDivisors has the part of Options.MemoryLimitBytes that the held output can take before a pool admits no task. Any task
// can add to it, and the light ones add least.
var heldDivisors = [poolCount]int64{lightPool: 4, heavyPool: 8, bulkPool: 8}

func (r *runner) updateHeldBytes() {
	p, heldBytes := r.pipeline, int64(0)
	if r.awaitsDisk() {
		heldBytes = r.outputBytes
	}
	if heldBytes == r.heldBytes {
		return
	}
	p.heldBytes, r.heldBytes = p.heldBytes+heldBytes-r.heldBytes, heldBytes
	for index, divisor := range heldDivisors {
		p.pools[index].isClosed = p.heldBytes > p.options.MemoryLimitBytes/divisor
	}
}

func (r *runner) awaitsDisk() bool {
	return r.pipeline.proposer.isDiskLow && r.outputBytes >= minHeldOutputBytes && r.storm.isStorming()
}
