package intervals_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/truth"
)

var startTime = time.Date(2027, 3, 2, 0, 0, 0, 0, time.UTC)

// entry is one input of a log.
type entry struct {
	at      time.Time
	actions []action.Action
	// evaluation, unless it is nil, makes the entry a configuration.
	evaluation *config.Evaluation
}

type observer interface {
	ObserveInput(*cluster.Cluster, time.Time) error
	ApplyWork(*cluster.Work, *ledger.Ledger) (ledger.Output, error)
	ObserveOutcome(*cluster.Outcome, time.Time) error
	Finish(*cluster.Cluster) error
}

func replayLog(t *testing.T, log []entry, target observer) error {
	blocks, err := cluster.OpenBlockStore("", kv.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer blocks.Close()
	name, _ := action.SplitEpoch(log[0].actions[0].Cluster)
	machine := cluster.New(name, &cluster.Configure{FeatureVersion: cluster.MaxFeatureVersion}, cluster.Options{Blocks: blocks, ApplyWork: target.ApplyWork})
	defer machine.Close()
	for index, next := range log {
		if err := target.ObserveInput(machine, next.at); err != nil {
			return err
		}
		input := clustertest.NewInput(next.at, next.actions...)
		if next.evaluation != nil {
			input.Configure = &cluster.Configure{Revision: uint64(index + 1), FeatureVersion: cluster.MaxFeatureVersion, Evaluation: next.evaluation}
		}
		results, err := clustertest.Evaluate(machine, uint64(index+1), input)
		if err != nil {
			return err
		}
		for _, result := range results {
			require.NoError(t, target.ObserveOutcome(&result.Outcome, next.at))
		}
	}
	return target.Finish(machine)
}

func searchHolders(t *testing.T, log []entry, query api.HolderQuery) (api.HolderList, error) {
	search := intervals.NewHolderSearch(query, time.Time{})
	if err := replayLog(t, log, search); err != nil && !errors.Is(err, intervals.ErrComplete) {
		return api.HolderList{}, err
	}
	return search.GetList(func(string) []api.VersionRange { return nil })
}

// measureUsage takes the source of log for one that sends heartbeats between its entries.
func measureUsage(t *testing.T, log []entry, query api.UsageQuery) api.UsageReport {
	return removeSilences(summarizeLog(t, log, intervals.NewUsageQuery(query))).BuildUsage()
}

func removeSilences(summary *intervals.Summary) *intervals.Summary {
	for _, history := range summary.Clusters {
		history.Contacts = slices.Clone(history.Observed)
	}
	return summary
}

func summarizeLog(t *testing.T, log []entry, query intervals.Query) *intervals.Summary {
	name, _ := action.SplitEpoch(log[0].actions[0].Cluster)
	recorder := intervals.NewRecorder(name, query, nil)
	count := len(log)
	for count > 1 && log[count-1].at.After(query.Until) {
		count--
	}
	require.NoError(t, replayLog(t, log[:count], recorder))
	return recorder.GetSummary()
}

// state is the ground truth after one action.
type state struct {
	version int64
	at      time.Time
	holders map[string]api.Holding
}

func getKey(holding api.Holding) string { return holding.Pod + "|" + holding.Claim }

// simulateCluster returns a log with snapshots and bugs, and the truth after each of its actions.
func simulateCluster(t *testing.T, preset simulator.Preset, random *rand.Rand) (log []entry, states []state) {
	const actionCount = 1200
	settings, err := simulator.NewConfig(preset)
	require.NoError(t, err)
	settings.Seed, settings.Bugs, settings.SnapshotRate, settings.LossRate = random.Uint64(), simulator.NewBugRates(0.005), 0.003, 0
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	source, model, at := fleet.Clusters[0], truth.NewModel(), startTime
	var snapshotObjects []action.Body
	for len(states) < actionCount {
		next := source.Next(1).Action
		if len(log) == 0 || len(snapshotObjects) == 0 && random.IntN(5) == 0 {
			at = at.Add(time.Duration(1+random.IntN(600)) * time.Second)
			log = append(log, entry{at: at})
		}
		log[len(log)-1].actions = append(log[len(log)-1].actions, next)
		if part, isSnapshot := next.Body.(*action.Snapshot); isSnapshot {
			if snapshotObjects = append(snapshotObjects, part.Objects...); part.Part < part.Parts-1 {
				continue
			}
			next.Body, snapshotObjects = &action.Snapshot{Parts: 1, Objects: snapshotObjects}, nil
		}
		model.Apply(&next)
		current := state{next.Version, at, map[string]api.Holding{}}
		for _, holding := range model.ListHolders() {
			current.holders[getKey(holding)] = holding
		}
		states = append(states, current)
	}
	return log, states
}

// describeCharges returns what the truth knows of holding, in a canonical order.
func describeCharges(holding api.Holding) string {
	var devices []string
	for _, held := range holding.Devices {
		devices = append(devices, fmt.Sprint(held.Pool, " ", held.Device, " ", held.Hold, held.Consumes, held.Amounts))
	}
	slices.Sort(devices)
	return fmt.Sprint(holding.Tenant, " ", holding.Node, holding.Requests, devices)
}

// isSameInterval reports whether later continues a pod's placement, or has one of a claim's devices.
func isSameInterval(listed, later api.Holding) bool {
	if listed.Pod != "" {
		return later.Node == listed.Node && maps.Equal(later.Requests, listed.Requests)
	}
	return slices.ContainsFunc(listed.Devices, func(a api.HeldDevice) bool {
		return slices.ContainsFunc(later.Devices, func(b api.HeldDevice) bool { return a.Pool == b.Pool && a.Device == b.Device })
	})
}

// selectHolders applies a filter without a node, or one with only a node to pods.
func selectHolders(current state, filter api.HolderFilter) map[string]string {
	selected := map[string]string{}
	for key, holding := range current.holders {
		holding.Devices = slices.DeleteFunc(slices.Clone(holding.Devices), func(held api.HeldDevice) bool {
			return filter.Pool != "" && held.Pool != filter.Pool || filter.Device != "" && held.Device != filter.Device
		})
		isPodSelected := holding.Pod != "" && filter.Pool+filter.Device == "" && (filter.Node == "" || filter.Node == holding.Node)
		if (filter.Tenant == "" || filter.Tenant == holding.Tenant) && (isPodSelected || len(holding.Devices) > 0 && filter.Node == "") {
			selected[key] = describeCharges(holding)
		}
	}
	return selected
}

func listFilters(current state, random *rand.Rand) []api.HolderFilter {
	filters := []api.HolderFilter{{}}
	keys := slices.Sorted(maps.Keys(current.holders))
	for range min(len(keys), 2) {
		holding := current.holders[keys[random.IntN(len(keys))]]
		if len(holding.Devices) > 0 {
			filters = append(filters, api.HolderFilter{Pool: holding.Devices[0].Pool}, api.HolderFilter{Pool: holding.Devices[0].Pool, Device: holding.Devices[0].Device})
		} else {
			filters = append(filters, api.HolderFilter{Node: holding.Node}, api.HolderFilter{Tenant: holding.Tenant})
		}
	}
	return filters
}

func runOnSimulatedClusters(t *testing.T, check func(*testing.T, []entry, []state, *rand.Rand)) {
	for seed, preset := range []simulator.Preset{simulator.PresetTiny, simulator.PresetTinyGPUCloud} {
		t.Run(string(preset), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			log, states := simulateCluster(t, preset, random)
			check(t, log, states, random)
		})
	}
}

func TestHoldersMatchGroundTruth(t *testing.T) {
	runOnSimulatedClusters(t, func(t *testing.T, log []entry, states []state, random *rand.Rand) {
		var claimCount, endCount int
		for round := range 8 {
			index := len(states)/3 + random.IntN(len(states)*2/3)
			query := api.HolderQuery{Cluster: log[0].actions[0].Cluster, Version: states[index].version}
			if round%2 == 0 {
				for index+1 < len(states) && states[index+1].at.Equal(states[index].at) {
					index++
				}
				query.Version, query.Time = 0, states[index].at.Add(time.Duration(random.IntN(2))*time.Millisecond)
			}
			for _, query.HolderFilter = range listFilters(states[index], random) {
				list, err := searchHolders(t, log, query)
				require.NoError(t, err)
				require.Equal(t, states[index].version, list.Version)
				actual := map[string]string{}
				for _, holding := range list.Holders {
					if query.Node != "" && holding.Claim != "" {
						continue // The truth does not know the nodes of pools.
					}
					actual[getKey(holding)] = describeCharges(holding)
					start, end := index, index+1
					for start > 0 && isSameInterval(holding, states[start-1].holders[getKey(holding)]) {
						start--
					}
					for end < len(states) && isSameInterval(holding, states[end].holders[getKey(holding)]) {
						end++
					}
					expectedEnd := append(states[end:len(states):len(states)], state{})[0]
					require.Equal(t,
						[]any{states[start].version, states[start].at, expectedEnd.version, expectedEnd.at},
						[]any{holding.StartVersion, holding.StartTime, holding.EndVersion, holding.EndTime}, "%+v", holding)
					claimCount, endCount = claimCount+len(holding.Devices), endCount+min(int(holding.EndVersion), 1)
				}
				require.Equal(t, selectHolders(states[index], query.HolderFilter), actual, "%+v", query)
			}
		}
		require.Greater(t, min(claimCount, endCount), 20)
	})
}

// integrateUsage sums the charges of every state, in the units of the actions.
func integrateUsage(states []state, query api.UsageQuery) map[string]float64 {
	sums := map[string]float64{}
	for index, current := range states {
		end := query.Until
		if index+1 < len(states) && states[index+1].at.Before(end) {
			end = states[index+1].at
		}
		hours := min(end.Sub(current.at), end.Sub(query.Since)).Hours()
		add := func(kind string, amounts map[string]int64) {
			for name, value := range amounts {
				if hours > 0 && value > 0 {
					sums[kind+" "+name] += hours * float64(value)
				}
			}
		}
		for _, holding := range current.holders {
			if holding.Tenant != query.Tenant {
				continue
			}
			add("request", holding.Requests)
			for _, held := range holding.Devices {
				if held.Hold == api.HoldExclusive {
					add("counter", held.Consumes)
				}
				if held.Hold == api.HoldExclusive || held.Hold == api.HoldShare {
					add("device", map[string]int64{string(held.Hold): 1})
					add("share", held.Amounts)
				}
			}
		}
	}
	return sums
}

func TestUsageMatchesGroundTruth(t *testing.T) {
	runOnSimulatedClusters(t, func(t *testing.T, log []entry, states []state, random *rand.Rand) {
		divisors := map[string]float64{}
		for _, next := range log {
			for _, stated := range next.actions {
				var units action.Units
				switch body := stated.Body.(type) {
				case *action.PutNode:
					units = body.Units
				case *action.PutPool:
					units = body.Units
				}
				for _, unit := range units {
					if strings.HasPrefix(unit.Value, "milli") {
						divisors[unit.Key] = 1000
					}
				}
			}
		}
		kinds, duration := map[api.UsageKind]bool{}, states[len(states)-1].at.Sub(startTime)
		for range 12 {
			middle := states[len(states)/2+random.IntN(len(states)/2)]
			keys := slices.Sorted(maps.Keys(middle.holders))
			query := api.UsageQuery{
				Tenant: middle.holders[keys[random.IntN(len(keys))]].Tenant,
				Since:  middle.at.Add(-time.Duration(random.Int64N(int64(duration)))).Truncate(time.Millisecond),
				Until:  middle.at.Add(time.Second + time.Duration(random.Int64N(int64(duration/2)))).Truncate(time.Millisecond),
			}
			if query.Tenant == "" {
				continue
			}
			actual := map[string]float64{}
			for _, row := range measureUsage(t, log, query).Rows {
				actual[string(row.Kind)+" "+row.Resource] += row.Hours * max(divisors[row.Resource], 1)
				kinds[row.Kind] = true
			}
			expected := integrateUsage(states, query)
			require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
			for key, hours := range expected {
				require.InEpsilon(t, hours, actual[key], 1e-9, key)
			}
		}
		require.True(t, kinds[api.UsageRequest] && kinds[api.UsageDevice], kinds)
	})
}
