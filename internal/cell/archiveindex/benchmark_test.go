package archiveindex

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// The density of the reference fleet, from journal/history.md.
const (
	fleetClusterCount, fleetTenantCount = 60, 3400
	// Each tenant has fleetResourceCount totals in each of clustersPerTenant clusters.
	clustersPerTenant, fleetResourceCount = 10, 5
	periodHolderCount, holderRowCount     = 6_000_000, 3
	periodViolationCount                  = 2280
)

// addFleetRows adds the totals and the violations of one period. Only with hasIntervals does it add its intervals too.
func addFleetRows(sink *periodSink, name archive.IndexName, clusters []string, hasIntervals bool) {
	random := rand.New(rand.NewPCG(uint64(name.Since.Unix()), 1))
	getTenant := func(clusterIndex, number int) string {
		const groupCount = fleetClusterCount / clustersPerTenant
		return fmt.Sprint("tenant-", number%(fleetTenantCount/groupCount)*groupCount+clusterIndex%groupCount)
	}
	resources := [fleetResourceCount]string{"cpu", "memory", "pods", "nvidia.com/gpu", "ephemeral-storage"}
	drawTime := func() int64 { return name.Since.UnixMicro() + random.Int64N(DefaultPeriod.Microseconds()) }
	for clusterIndex, cluster := range clusters {
		for number := range fleetTenantCount * clustersPerTenant / fleetClusterCount {
			for _, resource := range resources {
				key := intervals.UsageKey{Tenant: getTenant(clusterIndex, number), Cluster: cluster, Kind: "request", Resource: resource, Unit: "count"}
				sink.summary.AddTotal(&intervals.UsageTotal{UsageKey: key, UnitMicroseconds: 1e9 * random.Float64()})
			}
		}
		for range periodViolationCount / fleetClusterCount {
			sink.AddViolation(&intervals.Violation{
				Tenants: []string{getTenant(clusterIndex, random.Int())}, Cluster: cluster, ID: fmt.Sprint(cluster, ":", random.Int32()), Time: drawTime(),
				Rule: "node-overcommit", Severity: "critical", Summary: fmt.Sprintf("node-%05d cpu over-committed: 65 of 64", random.IntN(1000)),
			})
		}
		for index := 0; hasIntervals && index < periodHolderCount/fleetClusterCount; index++ {
			tenant := getTenant(clusterIndex, random.Int())
			row := intervals.Interval{
				Tenant: tenant, Cluster: cluster, Namespace: tenant + "-prod", Name: fmt.Sprintf("web-%x", random.Uint64()), Pod: fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()),
				Node: fmt.Sprintf("node-%05d", random.IntN(1000)), Kind: "request", Unit: "count", StartTime: drawTime(), EndTime: name.Until.UnixMicro(),
			}
			for _, row.Resource = range resources[:holderRowCount] {
				row.Amount = float64(1 + random.IntN(64))
				sink.intervals.addRow(&row)
			}
		}
	}
}

// BenchmarkMonth writes about 2 GB of generated files: every file that its queries read of a month of the reference fleet.
// It takes several minutes and 10 GB of memory.
func BenchmarkMonth(b *testing.B) {
	const dayCount = 30
	ctx := b.Context()
	store, err := bucket.Open(ctx, b.TempDir())
	require.NoError(b, err)
	defer store.Close()
	w := newWriter(b, store, DefaultPeriod)
	var clusters []string
	for index := range fleetClusterCount {
		clusters = append(clusters, fmt.Sprint("cluster-", index))
	}
	// The unaligned month has the most periods outside whole days, and cuts two of them.
	end := startTime.AddDate(0, 0, dayCount)
	since, until := startTime.Add(-24*time.Hour+time.Minute), end.Add(24*time.Hour-time.Minute)
	var writes errgroup.Group
	writes.SetLimit(8)
	writePeriod := func(start time.Time, hasIntervals bool) {
		writes.Go(func() error {
			return writeRows(ctx, w, start, clusters, func(sink *periodSink, name archive.IndexName) { addFleetRows(sink, name, clusters, hasIntervals) })
		})
	}
	writePeriod(since.Truncate(DefaultPeriod), true)
	writePeriod(until.Truncate(DefaultPeriod), true)
	for offset := DefaultPeriod; offset < 24*time.Hour; offset += DefaultPeriod {
		writePeriod(startTime.Add(-offset), false)
		writePeriod(end.Add(offset-DefaultPeriod), false)
	}
	for day := range dayCount {
		writes.Go(func() (err error) {
			output := periodOutput{Writer: w, name: archive.IndexName{Timeline: w.getTimeline(), Since: startTime.AddDate(0, 0, day), Until: startTime.AddDate(0, 0, day+1), IsDay: true}}
			sink, stored := output.newSink(ctx), storedIndex{}
			addFleetRows(sink, output.name, clusters, false)
			// A day has one file of violations for each period.
			template := sink.violations.rows
			for sink.violations.rows = nil; len(sink.violations.keys) < int(24*time.Hour/DefaultPeriod) && sink.violations.err == nil; sink.violations.flushRows() {
				template[0].Time++
				sink.violations.rows = append(sink.violations.rows, template...)
			}
			if stored.Violations, err = sink.violations.finish(); err != nil {
				return err
			}
			for _, name := range clusters {
				period := []intervals.Period{{Since: output.name.Since, Until: output.name.Until}}
				sink.summary.Clusters[name] = &intervals.ClusterHistory{Observed: period, Contacts: period}
			}
			return output.commitIndex(ctx, sink.summary, stored)
		})
	}
	require.NoError(b, writes.Wait())
	for name, query := range map[string]intervals.Query{
		"usage-of-whole-days":     intervals.NewUsageQuery(api.UsageQuery{Tenant: "tenant-77", Since: startTime, Until: end}),
		"usage-unaligned":         intervals.NewUsageQuery(api.UsageQuery{Tenant: "tenant-77", Since: since, Until: until}),
		"report-of-whole-days":    intervals.NewReportQuery(api.ReportQuery{Since: startTime, Until: end}),
		"tenant-report-unaligned": intervals.NewReportQuery(api.ReportQuery{Tenant: "tenant-77", Since: since, Until: until}),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				summary, err := NewReader(w.Source).Summarize(ctx, query)
				require.NoError(b, err)
				if query.NeedsViolations {
					require.NotEmpty(b, summary.BuildReport().Violations)
				} else {
					require.Len(b, summary.BuildUsage().Rows, clustersPerTenant*fleetResourceCount)
				}
			}
		})
	}
}
