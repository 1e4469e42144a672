//go:build duckdb

package e2e_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/truth"
)

var duckDBPath = flag.String("duckdb", "duckdb", "the DuckDB executable")

// querySums returns the columns key and amount of the rows of query. It loads no extension, since that could download one.
func querySums(t *testing.T, query string) map[string]float64 {
	t.Helper()
	command := exec.CommandContext(t.Context(), *duckDBPath, "-no-init", "-json", "-c", "SET autoinstall_known_extensions = false; "+query)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	var rows []struct {
		Key    string
		Amount float64
	}
	require.NoError(t, json.Unmarshal(output, &rows), "%s", output)
	sums := map[string]float64{}
	for _, row := range rows {
		sums[row.Key] = row.Amount
	}
	return sums
}

// listTrueCharges returns the charges of model in whole units. divisors has those of the resources that are stated in thousandths.
func listTrueCharges(model *truth.Model, divisors map[string]float64) map[string]float64 {
	charges := map[string]float64{}
	for _, holding := range model.ListHolders() {
		add := func(location, kind string, amounts map[string]int64) {
			for name, value := range amounts {
				if value > 0 {
					charges[strings.Join([]string{holding.Tenant, holding.Pod + holding.Claim, location, kind, name}, " ")] += float64(value) / max(divisors[name], 1)
				}
			}
		}
		add(holding.Node, "request", holding.Requests)
		for _, held := range holding.Devices {
			location := held.Pool + "/" + held.Device
			if held.Hold == api.HoldExclusive {
				add(location, "counter", held.Consumes)
			}
			if held.Hold == api.HoldExclusive || held.Hold == api.HoldShare {
				add(location, "device", map[string]int64{string(held.Hold): 1})
				add(location, "share", held.Amounts)
			}
		}
	}
	return charges
}

// killIndexWriter kills the last follower.
func killIndexWriter(t *testing.T, cell *localcell.Cell, admin *client.Client) {
	status, writer := waitUntilArchived(t, admin), cell.Nodes[len(cell.Nodes)-1]
	if writer.Name == status.ControlLeader {
		writer = cell.Nodes[len(cell.Nodes)-2]
	}
	writer.Kill()
}

func TestDuckDBReadsTheGroundTruth(t *testing.T) {
	t.Parallel()
	const batchCount, batchActionCount = 6, 400
	cell, admin, url := startIndexingCell(t, 3, "")
	settings, err := simulator.NewConfig(simulator.PresetTinyGPUCloud)
	require.NoError(t, err)
	settings.Seed, settings.Bugs, settings.SnapshotRate, settings.LossRate = 1, simulator.NewBugRates(0.005), 0.002, 0
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	model, divisors := truth.NewModel(), map[string]float64{}
	var times []time.Time
	var expectedCharges []map[string]float64
	for range batchCount {
		var lines []byte
		var snapshotObjects []action.Body
		var cluster string
		for count := 0; count < batchActionCount || len(snapshotObjects) > 0; count++ {
			next := fleet.Clusters[0].Next(1).Action
			encoded, err := json.Marshal(&next)
			require.NoError(t, err)
			lines, cluster = append(append(lines, encoded...), '\n'), next.Cluster
			bodies := []action.Body{next.Body}
			if part, isSnapshot := next.Body.(*action.Snapshot); isSnapshot {
				if snapshotObjects = append(snapshotObjects, part.Objects...); part.Part < part.Parts-1 {
					continue
				}
				bodies, next.Body, snapshotObjects = snapshotObjects, &action.Snapshot{Parts: 1, Objects: snapshotObjects}, nil
			}
			for _, body := range bodies {
				var units action.Units
				switch body := body.(type) {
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
			model.Apply(&next)
		}
		sendLines(t, cell, string(lines))
		times, expectedCharges = append(times, getTimeAfterActions(t, admin, cluster)), append(expectedCharges, listTrueCharges(model, divisors))
		if len(times) == batchCount/2 {
			killIndexWriter(t, cell, admin)
		}
		if len(times)%2 == 0 {
			waitUntilIndexed(t, url, times[len(times)-1]) // The next batch is in a later period.
		}
	}
	window := listWindowFlags(times[0], times[batchCount-1])
	report := runReport(t, cell, window...)
	cell.Kill()

	intervals := "read_parquet('" + url + "/*/*/*/*/intervals/*/*.parquet')"
	formatTime := func(at time.Time) string { return fmt.Sprint(at.UnixMicro()) }
	for index, at := range times {
		actual := querySums(t, fmt.Sprintf(`SELECT concat_ws(' ', tenant, pod || claim, if(claim = '', node, pool || '/' || device), kind, resource) AS key, sum(amount) AS amount
			FROM %s WHERE amount > 0 AND epoch_us(start_time) <= %s AND %[2]s < epoch_us(end_time) GROUP BY key`, intervals, formatTime(at)))
		require.Greater(t, len(actual), 50)
		require.ElementsMatch(t, slices.Collect(maps.Keys(expectedCharges[index])), slices.Collect(maps.Keys(actual)))
		require.InDeltaMapValues(t, expectedCharges[index], actual, 1e-9)
	}

	// The sorted keys start with those of the holders without a tenant.
	tenant, _, _ := strings.Cut(slices.Max(slices.Collect(maps.Keys(expectedCharges[0]))), " ")
	expectedHours := querySums(t, fmt.Sprintf(`SELECT kind || ' ' || resource AS key,
		sum(amount * (least(epoch_us(end_time), %[3]s) - greatest(epoch_us(start_time), %[2]s))) / 3600e6 AS amount
		FROM %[1]s WHERE tenant = '%[4]s' AND amount > 0 AND epoch_us(end_time) > %[2]s AND epoch_us(start_time) < %[3]s GROUP BY key`,
		intervals, formatTime(times[0]), formatTime(times[batchCount-1]), tenant))
	hours, _ := runUsage(t, cell, append(window, "--tenant", tenant, "--archive", url)...)
	require.NotEmpty(t, hours)
	require.Len(t, hours, len(expectedHours))
	for key, expected := range expectedHours {
		require.InEpsilon(t, expected, hours[key], 1e-9, key)
	}

	expectedCounts := map[string]float64{}
	for _, row := range report.Rules {
		if row.ViolationCount > 0 {
			expectedCounts[string(row.Rule)] = float64(row.ViolationCount)
		}
	}
	require.NotEmpty(t, expectedCounts)
	require.Equal(t, expectedCounts, querySums(t, fmt.Sprintf(`SELECT rule AS key, count(*) AS amount
		FROM read_parquet('%s/*/*/*/*/violations/*/*.parquet') WHERE epoch_us(time) >= %s GROUP BY key`, url, formatTime(times[0]))))
}
