package node

import (
	"io"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

const (
	// A pack has up to maxPackedClusters, whose ledgers have up to maxPackedLedgerBytes each. They are frozen together.
	maxPackedClusters    = 128
	maxPackedLedgerBytes = 1 << 20
	// maxPackLedgerBytes bounds their sum, and with it the time for which they stay frozen.
	maxPackLedgerBytes = 16 << 20
)

// countPackedClusters returns how many leading clusters of remaining, which is sorted by decreasing size, share a pack.
func (j *checkpointJob) countPackedClusters(remaining []*plannedCluster) (count int) {
	if len(remaining) < j.options.MinPackedClusters || remaining[0].info.LedgerBytes > maxPackedLedgerBytes ||
		!feature.Version(j.source.GetState().FeatureVersion).Has(feature.PackedCheckpoints) {
		return 0
	}
	for ledgerBytes := int64(0); count < min(len(remaining), maxPackedClusters) && ledgerBytes < maxPackLedgerBytes; count++ {
		ledgerBytes += remaining[count].info.LedgerBytes
	}
	return count
}

// writePack is writeBatch for clusters that share the pack id.
func (j *checkpointJob) writePack(id uint64, batch []*plannedCluster) (size int64, err error) {
	var members []*plannedCluster
	var parts []io.WriterTo
	for _, planned := range batch {
		if planned.frozen != nil {
			members, parts = append(members, planned), append(parts, planned.frozen)
		}
	}
	if len(parts) == 0 {
		return 0, nil
	}
	packed, err := j.writer.WritePack(id, parts)
	for index, part := range packed {
		members[index].packed = part
		size += part.Size
	}
	return size, err
}
