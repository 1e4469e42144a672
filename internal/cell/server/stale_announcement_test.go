package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/fleet"
)

// An announcement does not name its cell, so one of a former directory would otherwise stand for the servers of its successor.
func TestCellDiscardsAnAnnouncementAtWhichAnotherCellAnswers(t *testing.T) {
	cells := startCells(t, 3)
	mover := cells[1].handler.mover
	announcement := fleet.Announcement{Revision: 99, Servers: []string{cells[2].URL}, Instance: cells[1].node.GetCellID()}
	_ = mover.AcceptAnnouncement(t.Context(), announcement, true) // It fails, unless the directory answers a hedge first.
	require.Eventually(t, func() bool { return mover.SyncDirectory(t.Context()) == nil }, waitTimeout, pollInterval)
}
