package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

const (
	diskPollInterval = 250 * time.Millisecond
	// maxMinorityPause is how long the backlogs of alerts wait for a minority of the disks. That is enough for the checkpoints
	// that free them, and a disk that something else has filled stops no cluster for good.
	maxMinorityPause = 2 * time.Minute
)

// diskMonitor compares the free space of the data directory with the reserve.
type diskMonitor struct {
	*environment
	peers  *peers
	worker platform.Worker

	status     api.DiskStatus // zero until the first measurement
	isPolling  bool
	nextPollAt time.Duration
	// lastSpaceAt is when no disk of the cell was near its reserve.
	lastSpaceAt time.Duration
}

func (m *diskMonitor) runTick() {
	if m.isPolling || m.Clock.Elapsed() < m.nextPollAt {
		return
	}
	m.isPolling, m.nextPollAt = true, m.Clock.Elapsed()+diskPollInterval
	var usage vfs.DiskUsage
	var err error
	m.worker.Submit(func() { usage, err = m.Disk.GetDiskUsage(m.options.DataDirectory) }, func() {
		m.isPolling = false
		if err == nil {
			m.updateStatus(usage)
		}
	})
}

func (m *diskMonitor) updateStatus(usage vfs.DiskUsage) {
	previousLevel := m.getLocalLevel()
	reserveBytes := min(uint64(m.options.DiskReserveBytes), usage.TotalBytes/10)
	if newest := m.checkpoints.Newest(); newest != nil {
		_, unsharedBytes := newest.CountBytes()
		reserveBytes += 2 * uint64(unsharedBytes)
	}
	m.status = api.DiskStatus{TotalBytes: usage.TotalBytes, AvailableBytes: usage.AvailBytes, ReserveBytes: reserveBytes}
	if m.getLocalLevel() > previousLevel {
		m.logger.Error("free disk space is below the reserve", "available_bytes", usage.AvailBytes, "reserve_bytes", reserveBytes)
	}
}

// isNearReserve reports whether the node should warn, and give up its history.
func (m *diskMonitor) isNearReserve() bool { return m.status.AvailableBytes < 2*m.status.ReserveBytes }

func (m *diskMonitor) getLocalLevel() ingest.DiskLevel {
	switch {
	case m.status.AvailableBytes < m.status.ReserveBytes/2:
		return ingest.DiskCritical
	case m.status.AvailableBytes < m.status.ReserveBytes:
		return ingest.DiskLow
	default:
		return ingest.DiskNormal
	}
}

// getCellLevel returns the local level, or a worse one if no majority of the cell is above that: whatever this node
// accepts is written to every disk.
func (m *diskMonitor) getCellLevel() ingest.DiskLevel {
	return max(m.getLocalLevel(), m.getMajorityLevel())
}

// getMajorityLevel returns the worst level that every majority of the cell includes.
func (m *diskMonitor) getMajorityLevel() ingest.DiskLevel {
	for level := ingest.DiskCritical; level > ingest.DiskNormal; level-- {
		if m.isInEveryMajority(m.getLocalLevel() >= level, func(peer *report) bool { return peer.DiskLevel >= level }) {
			return level
		}
	}
	return ingest.DiskNormal
}

// isCellNearReserve is to isNearReserve what getCellLevel is to getLocalLevel.
func (m *diskMonitor) isCellNearReserve() bool {
	return m.isNearReserve() || m.isInEveryMajority(false, hasDiskNearReserve)
}

// checkBacklogPause reports whether the backlogs of alerts must wait for disk space. It must be called at every tick.
func (m *diskMonitor) checkBacklogPause() bool {
	if !m.isNearReserve() && m.peers.countPeers(hasDiskNearReserve) == 0 {
		m.lastSpaceAt = m.Clock.Elapsed()
		return false
	}
	return m.isCellNearReserve() || m.Clock.Elapsed()-m.lastSpaceAt < maxMinorityPause
}

func hasDiskNearReserve(peer *report) bool { return peer.IsDiskNearReserve }

// isInEveryMajority reports whether any member matches, and the reachable members that do not are no majority.
func (m *diskMonitor) isInEveryMajority(matchesLocally bool, matches func(*report) bool) bool {
	otherCount := m.peers.countPeers(func(peer *report) bool { return !matches(peer) })
	if !matchesLocally {
		otherCount++
	}
	return (matchesLocally || m.peers.countPeers(matches) > 0) && 2*otherCount <= m.peers.countQuorumMembers()
}
