package pipeline

// An action that waits behind a gap takes a few bytes on disk, and its alert several hundred. So refusing input does not keep the
// disk from filling.

// minHeldOutputBytes is several hundred alerts. A storm that arrives live has less, and admission bounds it.
const minHeldOutputBytes = 1 << 20

// SetDiskLow says whether disks of the cell are near their reserve. The backlogs of alerts are then not published, which stops
// their clusters. All other results are, so that the checkpoints and the configuration that free the disks can proceed.
func (p *Pipeline) SetDiskLow(isLow bool) {
	wasLow := p.proposer.isDiskLow
	if p.proposer.isDiskLow = isLow; wasLow && !isLow {
		for _, r := range p.listRunners() {
			p.proposer.addRunner(r)
		}
		p.proposer.advance()
	}
}

func (r *runner) awaitsDisk() bool {
	return r.pipeline.proposer.isDiskLow && r.outputBytes >= minHeldOutputBytes && r.storm.isStorming()
}
