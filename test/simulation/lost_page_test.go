package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// Both cells of a slow move page cluster-unchecked, and only the sender resolves such a page. The backup of the lost cell
// has neither the page nor the cluster.
func TestOwnerEndsThePageThatALostCellSentDuringAMove(t *testing.T) {
	world := simulated.NewWorld(1)
	r := &changeRun{moveRun: &moveRun{testFleet: newFleet(t, world)}}
	defer func() { r.isEnded = true }()
	r.startCells()
	r.startSources(newSourceWith(&cell{t: t, world: world, random: world.NewRandom()}, func(config *simulator.Config) { config.SnapshotRate, config.LossRate = 0, 0 }))
	r.applyConfig()
	name := r.source.fleet.Clusters[0].Name
	for _, target := range []string{"b", directoryCellName} {
		r.runOperation("move cluster "+name+" to cell "+target, func(ctx context.Context) error {
			source := r.cellNames[1-slices.Index(r.cellNames, target)]
			if r.moveCluster(ctx, source, api.MoveRequest{Cluster: name, To: target}) != nil && r.pickMember(target).ownership.MayHaveLeft(name) {
				return errors.New("the cluster has not arrived")
			}
			return nil
		})
	}
	world.RunFor(5 * time.Second)
	page := api.Incident{ID: name + ":1:cluster-unchecked:1", Cluster: name, Rule: api.IncidentClusterUnchecked, OpenedAt: r.pickMember("b").GetCellTime()}
	r.pager.openPages[page.ID] = api.NotificationData{Incident: &page, Instance: "lost"}

	r.failOverCell("b", false)
	r.waitUntilComplete()
	require.Contains(t, r.pager.openPages, page.ID)
	r.checkPages()
}
