package intervals_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

const (
	putNamespace = `"put_namespace":{"name":"web","tenant":"acme"}`
	putNode      = `"put_node":{"name":"n1","capacity":{"cpu":8000},"units":{"cpu":"milli"}}`
	allocate     = `"allocate":{"claim":"c","namespace":"web","devices":[{"pool":"n1/gpu","device":"d"}]}`
)

func formatBind(pod string) string {
	return `"bind":{"pod":"` + pod + `","namespace":"web","node":"n1","requests":{"cpu":500}}`
}

func formatPool(cost int) string {
	return fmt.Sprintf(`"put_pool":{"name":"n1/gpu","node":"n1","counters":{"memory":80},"devices":[{"name":"d","consumes":{"memory":%d}}]}`, cost)
}

func formatSnapshot(previousVersion int, bodies ...string) string {
	objects := ""
	for _, body := range bodies {
		objects += ",{" + body + "}"
	}
	return fmt.Sprintf(`"prev_version":%d,"snapshot":{"objects":[%s]}`, previousVersion, objects[1:])
}

func getHour(hour int) time.Time { return startTime.Add(time.Duration(hour) * time.Hour) }

// newEntry returns the actions from version on, in an entry of the time getHour(hour).
func newEntry(t *testing.T, hour int, epoch string, version int, bodies ...string) entry {
	var lines []byte
	for offset, body := range bodies {
		lines = fmt.Appendf(lines, `{"cluster":%q,"version":%d,%s}`+"\n", epoch, version+offset, body)
	}
	actions, err := action.ParseJSONLines(lines)
	require.NoError(t, err)
	return entry{at: getHour(hour), actions: actions}
}

func listHours(t *testing.T, log []entry, query api.UsageQuery) map[string]float64 {
	hours := map[string]float64{}
	for _, row := range measureUsage(t, log, query).Rows {
		hours[row.Resource] = row.Hours
	}
	return hours
}

func TestChargeStaysFrozenThroughRepublish(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode, allocate, formatBind("p")), newEntry(t, 2, "eu", 5, formatPool(40)),
		newEntry(t, 3, "eu", 6, formatPool(10)), newEntry(t, 5, "eu", 7, `"release":{"claim":"c"}`),
	}
	list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getHour(4), HolderFilter: api.HolderFilter{Node: "n1"}})
	require.NoError(t, err)
	require.Equal(t, api.HolderList{Cluster: "eu", Version: 6, Time: getHour(4), FollowedVersion: 7, Holders: []api.Holding{{
		Claim: "c", Namespace: "web", Tenant: "acme", StartVersion: 3, StartTime: getHour(1), EndVersion: 7, EndTime: getHour(5),
		Devices: []api.HeldDevice{{Pool: "n1/gpu", Device: "d", Node: "n1", Hold: api.HoldExclusive, Consumes: map[string]int64{"memory": 40}, StartVersion: 3}},
	}, {
		Pod: "p", Namespace: "web", Tenant: "acme", Node: "n1", Requests: map[string]int64{"cpu": 500}, Units: map[string]string{"cpu": "milli"},
		StartVersion: 4, StartTime: getHour(1),
	}}}, list)

	// The entry is pending for its first hour.
	query := api.UsageQuery{Tenant: "acme", Since: getHour(0), Until: getHour(9)}
	require.Equal(t, map[string]float64{"cpu": 4, "exclusive": 3, "memory": 120}, listHours(t, log, query))
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapUnobserved, Since: getHour(0), Until: getHour(1)}}, measureUsage(t, log, query).Gaps)
	query.PoolPrefix = "n1/"
	require.Equal(t, map[string]float64{"exclusive": 3, "memory": 120}, listHours(t, log, query))
	query.PoolPrefix = "n2/"
	require.Empty(t, listHours(t, log, query))
}

func TestMomentOutsideTheHistoryIsAnError(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 10, formatSnapshot(0, putNamespace, formatBind("p"))), newEntry(t, 2, "eu", 11, putNode)}
	for _, query := range []api.HolderQuery{{Cluster: "eu", Time: getHour(0)}, {Cluster: "eu", Version: 9}} {
		for count := 1; count <= len(log); count++ {
			_, err := searchHolders(t, log[:count], query)
			require.ErrorIs(t, err, verdict.ErrExpired)
			require.ErrorContains(t, err, "the oldest retained time of cluster eu is 2027-03-02T01:00:00.000Z, at version 10")
		}
	}
	for _, query := range []api.HolderQuery{{Cluster: "eu", Version: 12}, {Cluster: "eu@2", Version: 1}, {Cluster: "eu@2", Time: getHour(3)}} {
		_, err := searchHolders(t, log, query)
		require.ErrorIs(t, err, verdict.ErrNotFound)
	}
}

func TestResultsThatTouchALostWindowSaySo(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("before"), formatBind("ended")), newEntry(t, 2, "eu", 5, `"unbind":{"pod":"before"}`),
		newEntry(t, 4, "eu", 9, formatSnapshot(5, putNamespace, putNode, formatBind("started"))), newEntry(t, 5, "eu", 10, formatBind("after")),
	}
	lost := []api.HistoryGap{{Cluster: "eu", Reason: api.GapLostWindow, From: 6, To: 8, Since: getHour(2), Until: getHour(4)}}
	for _, test := range []struct {
		query    api.HolderQuery
		expected map[string]bool
	}{
		{api.HolderQuery{Version: 4}, map[string]bool{"before": false, "ended": true}},
		{api.HolderQuery{Version: 7}, map[string]bool{"ended": true}},
		{api.HolderQuery{Time: getHour(3)}, map[string]bool{"ended": true}},
		{api.HolderQuery{Time: getHour(3), HolderFilter: api.HolderFilter{Node: "n2"}}, map[string]bool{}},
		{api.HolderQuery{Version: 7, HolderFilter: api.HolderFilter{Node: "n2"}}, map[string]bool{}},
		{api.HolderQuery{Time: getHour(6)}, map[string]bool{"started": true, "after": false}},
	} {
		test.query.Cluster = "eu"
		list, err := searchHolders(t, log, test.query)
		require.NoError(t, err)
		actual := map[string]bool{}
		for _, holding := range list.Holders {
			actual[holding.Pod] = holding.Uncertain
		}
		require.Equal(t, test.expected, actual, "%+v", test.query)
		require.Equal(t, lost, list.Gaps, "%+v", test.query)
	}
	report := measureUsage(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(1), Until: getHour(6)})
	require.Equal(t, lost, report.Gaps)
	require.True(t, report.Rows[0].Uncertain)
	require.Empty(t, measureUsage(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(4), Until: getHour(6)}).Gaps)
}

func TestActionBehindAGapHasTheTimeOfItsEvaluation(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace), newEntry(t, 2, "eu", 3, formatBind("p")), newEntry(t, 4, "eu", 2, putNode)}
	list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getHour(3)})
	require.NoError(t, err)
	require.Empty(t, list.Holders)
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapDelayed, From: 2, To: 3, Since: getHour(2), Until: getHour(4)}}, list.Gaps)
	list, err = searchHolders(t, log, api.HolderQuery{Cluster: "eu", Version: 3})
	require.NoError(t, err)
	require.Equal(t, getHour(4), list.Holders[0].StartTime)
	require.Empty(t, list.Gaps)
	list, err = searchHolders(t, log[:2], api.HolderQuery{Cluster: "eu", Version: 3})
	require.NoError(t, err)
	require.Equal(t, []api.HistoryGap{{Cluster: "eu", Reason: api.GapDelayed, From: 2, To: 3, Since: getHour(2)}}, list.Gaps)
}

func TestHolderLastsThroughANewEpoch(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("kept"), formatBind("dropped")),
		newEntry(t, 2, "eu@2", 1, formatSnapshot(0, putNamespace, putNode, formatBind("kept"))), newEntry(t, 4, "eu@2", 2, `"unbind":{"pod":"kept"}`),
	}
	list, err := searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getHour(1)})
	require.NoError(t, err)
	var ends []string
	for _, holding := range list.Holders {
		ends = append(ends, fmt.Sprint(holding.Pod, " ", holding.EndCluster, ":", holding.EndVersion))
	}
	require.Equal(t, []string{"kept eu@2:2", "dropped eu@2:1"}, ends)
	list, err = searchHolders(t, log, api.HolderQuery{Cluster: "eu", Time: getHour(3)})
	require.NoError(t, err)
	require.Equal(t, "eu@2", list.Cluster)
	require.Equal(t, []any{int64(0), time.Time{}, int64(2)}, []any{list.Holders[0].StartVersion, list.Holders[0].StartTime, list.Holders[0].EndVersion})
	require.Equal(t, map[string]float64{"cpu": 2}, listHours(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(1), Until: getHour(9)}))
}

func TestUsageStartsWithAnAdoption(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, `"put_namespace":{"name":"web","adoptable":true}`, putNode, formatBind("p")),
		newEntry(t, 2, "eu", 4, putNode), newEntry(t, 3, "eu", 5, putNamespace),
	}
	require.Equal(t, map[string]float64{"cpu": 1}, listHours(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(0), Until: getHour(5)}))
}

func TestUsageFollowsAChangeOfUnit(t *testing.T) {
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p")),
		newEntry(t, 3, "eu", 4, `"put_node":{"name":"n1","capacity":{"cpu":8},"units":{"cpu":"count"}}`),
	}
	// The conversion rounds 500m up to 1.
	require.Equal(t, map[string]float64{"cpu": 3}, listHours(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(0), Until: getHour(5)}))
}

func TestPodOnAnUnknownNodeHasTheUnitsOfAnotherNode(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, formatBind("p"), `"put_node":{"name":"n2","capacity":{"cpu":8000},"units":{"cpu":"milli"}}`)}
	require.Equal(t, map[string]float64{"cpu": 1}, listHours(t, log, api.UsageQuery{Tenant: "acme", Since: getHour(1), Until: getHour(3)}))
}

func TestSearchRefusesMoreHoldersThanItsLimit(t *testing.T) {
	log := []entry{newEntry(t, 1, "eu", 1, putNamespace, putNode, formatBind("p"), formatBind("q"))}
	for limit, expected := range map[int]error{1: intervals.ErrTooManyHolders, 2: nil} {
		search := intervals.NewHolderSearch(api.HolderQuery{Cluster: "eu", Time: getHour(2)}, time.Time{})
		search.MaxHolderCount = limit
		require.ErrorIs(t, replayLog(t, log, search), expected)
	}
}

func TestMomentBeforeAHistoryWithoutTheClusterHasExpired(t *testing.T) {
	for hour, expected := range map[int]error{1: verdict.ErrExpired, 3: verdict.ErrNotFound} {
		_, err := intervals.NewHolderSearch(api.HolderQuery{Cluster: "deleted", Time: getHour(hour)}, getHour(2)).GetList(nil)
		require.ErrorIs(t, err, expected)
	}
}
