package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestUnsignedAnnouncementNeedsAnAdminAndTheInstance(t *testing.T) {
	mover := startCells(t, 2)[1].handler.mover
	report, err := mover.GetReport(t.Context(), &fleet.Digest{})
	require.NoError(t, err)
	require.NoError(t, mover.AcceptAnnouncement(t.Context(), fleet.Announcement{Instance: report.Instance}, true))
	require.ErrorIs(t, mover.AcceptAnnouncement(t.Context(), fleet.Announcement{Instance: report.Instance}, false), fleet.ErrInvalid)
	require.ErrorIs(t, mover.AcceptAnnouncement(t.Context(), fleet.Announcement{Instance: report.Instance + 1}, true), fleet.ErrInvalid)
}
