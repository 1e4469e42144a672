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
