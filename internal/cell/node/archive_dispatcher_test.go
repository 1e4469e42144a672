package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

type panickingObserver struct{ ClusterObserver }

func (panickingObserver) ObserveInput(*cluster.Cluster, time.Time) error { panic("in the observer") }

func TestPanicOfAnObserverFailsOnlyTheReplay(t *testing.T) {
	replay := &checkpointReplay{round: new(errgroup.Group), clusters: map[string]*replayedCluster{
		"eu": {observer: panickingObserver{}, queue: []replayedInput{{index: 1, Input: &cluster.Input{}}}},
	}}
	require.ErrorContains(t, replay.finish(), "the replay has panicked: in the observer")
}

// A node's own replay has no cuts, by which that of the archive corrects these times.
func TestOpenBugNodeDatesActionsLateAfterAClockWasAhead(t *testing.T) {
	start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	clock := newCheckpointClock(start, start.Add(time.Hour))
	ahead := clock.advance(start.Add(time.Minute))
	require.Equal(t, ahead, clock.advance(start.Add(time.Second)), "if that is fixed, make this a regression test and remove the known issue")
	t.Skip("expected failure: an action after the correction has the last time of the wrong clock")
}
