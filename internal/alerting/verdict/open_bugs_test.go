package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestOpenBugStormEvictsAlertOfAnotherCluster(t *testing.T) {
	store := newTestStore(t, Options{})
	store.SetRetention(config.Retention{AlertBytes: 100_000})
	store.appendActions("quiet", 1, 1)
	store.appendResults("noisy", 200, 10, 10)
	_, err := store.FindAlert("quiet", 1)
	require.ErrorIs(t, err, ErrExpired, "the bug is fixed: make this an ordinary test, and remove its known issue")
	t.Skip("expected failure")
}
