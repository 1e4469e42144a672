package verdict

import (
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// GetKeyValues returns the underlying store, whose sealed entries a node fetches and serves. Package migrate has keys
// of its own in it.
func (s *Store) GetKeyValues() *kv.Store { return s.store }

// BeginMigration makes retention remove what release 0.1.0 did, and when. The nodes of a cell replay that
// release's results from different checkpoints, and must reach the same state.
func (s *Store) BeginMigration() error {
	s.state.Retention.isMigrating = true
	return s.RebuildFromBlocks()
}

// FinishMigration follows the last result of release 0.1.0. It clears what depends on where the replay began.
func (s *Store) FinishMigration() error {
	s.state.Retention.isMigrating = false
	s.store.Unseal(kv.AllKeys)
	r := &s.state.Retention
	for _, t := range []*timeline{&r.Verdicts, &r.Alerts} {
		for index := range t.Segments {
			t.Segments[index].StartAge = 0
		}
	}
	s.state.DeletionCount = 0
	for _, c := range s.state.Clusters {
		c.MigratedVersion = c.End
		c.Tag = 0
		c.attach(s.store)
		c.sealStoredBlocks()
	}
	s.state.Feed.sealBlocks(s.state.Feed.ExpiredSeq/blockAlertCount, s.state.Feed.LastSeq/blockAlertCount)
	return s.RebuildFromBlocks()
}

// RebuildFromBlocks sets the counts and bounds that a migrated state lacks. It cannot notice a missing block of late
// verdicts, so it is only for a store that has just been verified.
func (s *Store) RebuildFromBlocks() error {
	return s.update(func() error {
		for _, c := range s.state.Clusters {
			c.LostWindowCount = int64(len(c.LostWindows))
			s.publishSummary(c)
			if err := c.Late.Ordinals.FindSealedEnd(); err != nil {
				return err
			}
		}
		return nil
	})
}

// ImportRecords replaces the verdicts of all epochs of name with the next records of reader: the epochs and their blocks.
func (s *Store) ImportRecords(name string, reader codec.StreamReader) error {
	return s.update(func() error { return s.importRecords(name, reader) })
}

func (s *Store) importRecords(name string, reader codec.StreamReader) error {
	var epochs []epoch
	if err := reader.ReadJSON(&epochs); err != nil {
		return err
	}
	if err := s.deleteCluster(name); err != nil {
		return err
	}
	for _, imported := range epochs {
		if !action.SelectsCluster(name, imported.Cluster) {
			return fmt.Errorf("the transfer has cluster %q", imported.Cluster)
		}
		s.addEpoch(&imported)
	}
	loadedBytes, err := s.store.Load(reader, listEpochPrefixes(name)...)
	s.state.Retention.Verdicts.TotalBytes += loadedBytes
	return err
}
