package agent

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// advancingSource has one more revision at each read.
type advancingSource struct {
	stream.Source
	revision int64
}

func (s *advancingSource) ReadRevision(context.Context) (int64, error) {
	s.revision++
	return s.revision, nil
}

func TestSnapshotAfterMissedCommitLeavesVersionForLostWindow(t *testing.T) {
	for needsLostWindow, expectedRevision := range map[bool]int64{false: 205, true: 206} {
		synctest.Test(t, func(t *testing.T) {
			f := &follower{options: Options{Source: &advancingSource{revision: 203}}, cursor: cursor{Version: 204}}
			f.needsLostWindow = needsLostWindow
			revision, err := f.waitForUnusedRevision(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedRevision, revision)
		})
	}
}
