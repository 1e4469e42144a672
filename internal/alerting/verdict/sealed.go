package verdict

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/versionmap"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Nearly all of a store is sealed, so that a node can fetch it after it is ready: the blocks of evaluated actions, of
// violations, of alerts and of archives, and the full partitions of the index.

// getNumberSpan returns the keys with prefix whose number is in [first, end).
func getNumberSpan(prefix kv.Key, first, end uint64) kv.Span {
	return kv.Span{Start: prefix.WithNumber(first), End: prefix.WithNumber(end)}
}

// sealBlocks seals the blocks in [first, end), and the partitions that end with one of them.
func (f *feed) sealBlocks(first, end uint64) {
	f.store.Seal(kv.SealedSpan{Span: getNumberSpan(blockPrefix, first, end)})
	f.store.Seal(kv.SealedSpan{Span: getNumberSpan(indexPrefix, first/partitionBlockCount, end/partitionBlockCount)})
}

// checkFetched returns ErrNotFetched unless the store has the alerts in (after, last], and their index.
func (f *feed) checkFetched(after, last uint64) error {
	if last = min(last, f.getSeqBeforeTail()); after >= last {
		return nil
	}
	if err := f.store.CheckFetched(getNumberSpan(blockPrefix, after/blockAlertCount, (last-1)/blockAlertCount+1)); err != nil {
		return err
	}
	return f.store.CheckFetched(getNumberSpan(indexPrefix, after/partitionAlertCount, (last-1)/partitionAlertCount+1))
}

// sealStoredBlocks is for an epoch whose blocks this store did not write.
func (c *epoch) sealStoredBlocks() {
	c.Evaluated.SealStored(c.ExpiredVersion)
	c.Violations.SealStored(min(c.GetWindowExpiredVersion(), c.ExpiredAlertVersion))
}

func (s *Store) addImportedEpoch(c *epoch) {
	c.Tag = s.state.DeletionCount
	c.OpenSize = dataSize{} // The last imported segment counts it.
	c.ImportedVersion = c.getLastDecided()
	s.addEpoch(c)
	c.sealStoredBlocks()
}

// CheckFetched returns ErrNotFetched if Apply would read a block for result that the store has yet to fetch. It does so
// only for an arrival that is older than the chain's digests, and after a dispute. isCorrection says that one is about
// to be applied. It must not be called concurrently with Apply.
func (s *Store) CheckFetched(result *cluster.Result, isCorrection bool) error {
	if s.store.CheckFetched(kv.AllKeys) == nil {
		return nil
	}
	for index := range result.Outcome.Epochs {
		outcome := &result.Outcome.Epochs[index]
		c, err := s.copyEpoch(outcome.Cluster)
		if err != nil {
			return err
		}
		versions := slices.DeleteFunc(slices.Clone(outcome.Unmatched), func(version int64) bool { return version <= c.ExpiredVersion })
		for _, version := range versions {
			// hasRetainedVerdict decides without a lost block.
			if _, _, err := c.Evaluated.Get(version); err != nil && !kv.IsLost(err) {
				return err
			}
		}
		if isCorrection || len(c.DisputedWindows) > 0 {
			var alertVersions []int64
			for index := range outcome.Alerts {
				alertVersions = append(alertVersions, outcome.Alerts[index].Version)
			}
			if err := checkBlocksFetched(&c.Violations, alertVersions); err != nil {
				return err
			}
			if err := checkBlocksFetched(&c.Evaluated, slices.Concat(outcome.Evaluated, outcome.Unchecked)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkBlocksFetched reads the blocks that a lookup or an insertion of versions reads.
func checkBlocksFetched(entries *versionmap.Map, versions []int64) error {
	for _, version := range versions {
		if _, _, err := entries.Get(version); err != nil {
			return err
		}
	}
	return nil
}
