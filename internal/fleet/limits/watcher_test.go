package limits_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet/limits"
)

const holdSeconds = int(config.MinFleetLimitHold / time.Second)

var (
	gpuLimit = config.FleetLimit{
		Name: "gpus", Cluster: "prod-*", FleetMeasure: config.FleetMeasure{Resource: "gpu"}, Limit: new(resource.MustParse("8")), For: config.Duration(config.MinFleetLimitHold),
	}
	unreachableCell = limits.CellReport{Cell: "c9", Err: errors.New("connection refused")}
)

// newReport returns the report of a cell with one current cluster, in which the tenant acme holds amount.
func newReport(cluster string, amount int64) limits.CellReport {
	return limits.CellReport{Usage: api.CellUsage{Clusters: []api.ClusterUsage{
		{Cluster: cluster, Version: 100 + amount, Amounts: map[string]map[string]int64{gpuLimit.GetID(): {"acme": amount}}},
	}}}
}

func newUncheckedReport(cluster string) limits.CellReport {
	return limits.CellReport{Usage: api.CellUsage{Clusters: []api.ClusterUsage{{Cluster: cluster, Version: 7, Reason: api.ReasonBehind}}}}
}

// leader commits each update of its watcher.
type leader struct {
	watcher limits.Watcher
	limits  []config.FleetLimit
	active  []incident.LimitBreach
	now     time.Duration
}

func newLeader() *leader { return &leader{limits: []config.FleetLimit{gpuLimit}} }

// addSamples takes one sample a second, and describes the changes.
func (l *leader) addSamples(count int, reports ...limits.CellReport) (changes []string) {
	for range count {
		l.now += time.Second
		update := l.watcher.AddSample(l.limits, reports, l.active, l.now, l.now)
		for _, begun := range update.Begun {
			l.active = append(l.active, begun.LimitBreach)
			changes = append(changes, begun.Summary)
		}
		for _, ended := range update.Ended {
			l.active = slices.DeleteFunc(l.active, func(other incident.LimitBreach) bool { return other == ended })
			changes = append(changes, "end of "+ended.Tenant)
		}
	}
	return changes
}

func TestStatusCountsEachCurrentMatchingClusterOnce(t *testing.T) {
	otherConfiguration := newReport("prod-2", 9)
	otherConfiguration.Usage.Clusters[0].Amounts = map[string]map[string]int64{}
	for index, test := range []struct {
		second   limits.CellReport
		expected api.LimitState
	}{
		{newReport("prod-2", 3), api.LimitWithin},
		{newReport("prod-2", 4), api.LimitExceeded},
		{newReport("staging", 4), api.LimitWithin},
		{newUncheckedReport("staging"), api.LimitWithin},
		{newReport("prod-1", 5), api.LimitWithin},
		{newUncheckedReport("prod-2"), api.LimitUnchecked},
		{unreachableCell, api.LimitUnchecked},
		{otherConfiguration, api.LimitUnchecked},
	} {
		require.Equal(t, test.expected, limits.BuildStatus(&gpuLimit, []limits.CellReport{newReport("prod-1", 5), test.second}).State, index)
	}
}

func TestBreachBeginsAndEndsOnceItHasLasted(t *testing.T) {
	l := newLeader()
	exceeded := []limits.CellReport{newReport("prod-1", 6), newReport("prod-2", 4)}
	require.Empty(t, l.addSamples(holdSeconds, exceeded...))
	require.Equal(t, []string{"tenant acme holds 10 of 8 under the limit gpus"}, l.addSamples(1, exceeded...))

	l.watcher = limits.Watcher{}
	require.Empty(t, l.addSamples(100, exceeded...), "a new leader repeats the breach")
	require.Empty(t, l.addSamples(100, exceeded[0], newUncheckedReport("prod-2")))
	require.Empty(t, l.addSamples(100, exceeded[0], unreachableCell))
	require.Empty(t, l.addSamples(holdSeconds, exceeded[0], newReport("prod-2", 2)))
	require.Equal(t, []string{"end of acme"}, l.addSamples(100, exceeded[0], newReport("prod-2", 2)))
}

func TestWorkThatMovesFromALaggingClusterIsNoBreach(t *testing.T) {
	l := newLeader()
	for range 3 {
		require.Empty(t, l.addSamples(holdSeconds-1, newReport("prod-1", 8), newReport("prod-2", 8)))
		require.Empty(t, l.addSamples(100, newUncheckedReport("prod-1"), newReport("prod-2", 8)))
	}
}

func TestCurrentClustersAloneCanExceedTheLimit(t *testing.T) {
	require.Len(t, newLeader().addSamples(100, newReport("prod-1", 9), newUncheckedReport("prod-2"), unreachableCell), 1)
}

func TestTimeWithoutSamplesDoesNotCount(t *testing.T) {
	l := newLeader()
	l.addSamples(1, newReport("prod-1", 9))
	l.now += time.Hour
	require.Empty(t, l.addSamples(holdSeconds, newReport("prod-1", 9)))
}

func TestRemovedLimitEndsEveryBreach(t *testing.T) {
	const tenantCount = 250
	l, report := newLeader(), newReport("prod-1", 0)
	for index := range tenantCount {
		report.Usage.Clusters[0].Amounts[gpuLimit.GetID()][fmt.Sprint("tenant", index)] = 9
	}
	require.Len(t, l.addSamples(100, report), tenantCount)
	l.limits = nil
	require.Len(t, l.addSamples(3, unreachableCell), tenantCount)
	require.Empty(t, l.active)
}

func TestWatcherIsUndecidedWhileABreachMayBeUnpaged(t *testing.T) {
	l := newLeader()
	require.False(t, l.watcher.IsDecided())
	l.addSamples(1, newReport("prod-1", 1))
	require.True(t, l.watcher.IsDecided())
	l.addSamples(1, newReport("prod-1", 1), unreachableCell)
	require.False(t, l.watcher.IsDecided())
	l.addSamples(holdSeconds, newReport("prod-1", 9))
	require.False(t, l.watcher.IsDecided())
	l.addSamples(2, newReport("prod-1", 9))
	require.True(t, l.watcher.IsDecided())
}

func TestStandbyPagesOnlyWhileNoPreferredCellAnswers(t *testing.T) {
	l, exceeded := newLeader(), newReport("prod-1", 9)
	require.Empty(t, l.addSamples(100, exceeded, limits.CellReport{IsPreferred: true}))
	silent := limits.CellReport{IsPreferred: true, Err: unreachableCell.Err}
	require.Empty(t, l.addSamples(holdSeconds, exceeded, silent))
	require.Len(t, l.addSamples(1, exceeded, silent), 1)

	require.Empty(t, l.addSamples(100, exceeded, limits.CellReport{IsPreferred: true}), "the standby keeps its breach")
	require.Equal(t, []string{"end of acme"}, l.addSamples(100, newReport("prod-1", 8), limits.CellReport{IsPreferred: true}))
}

func TestBreachThatAStandbyHasTakenOverDoesNotPageAgain(t *testing.T) {
	l, standby := newLeader(), newReport("prod-1", 9)
	standby.Usage.TakenOverBreaches = []api.LimitBreach{{Limit: "gpus", Tenant: "acme"}}
	require.Empty(t, l.addSamples(100, standby))
	require.True(t, l.watcher.IsDecided())
	standby.Usage.TakenOverBreaches[0].Tenant = "other"
	require.Len(t, l.addSamples(100, standby), 1)
}
