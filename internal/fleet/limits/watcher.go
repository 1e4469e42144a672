package limits

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// maxSampleGap is the longest time between two samples over which a sum counts as having lasted.
	maxSampleGap = 5 * time.Second
	// maxChanges keeps an update within the size limit of a command. The rest follows with the next sample.
	maxChanges = 100
)

// Watcher times the sums that differ from the committed breaches. The zero value has seen no sample. Its timers are not
// replicated: a new leader starts them again, which delays a page and never repeats one.
type Watcher struct {
	// since has the first sample from which on each breach has been due to begin, or to end if the value of its key is set.
	since      map[change]time.Duration
	lastSample time.Duration
	isDecided  bool
}

// IsDecided reports whether the last sample covered every cluster of the limits, and found only active breaches.
func (w *Watcher) IsDecided() bool { return w.isDecided }

type change struct {
	incident.LimitBreach
	isEnd bool
}

// AddSample returns the changes to active that are due. The reports were requested at start and were complete at end,
// on a monotonic clock.
func (w *Watcher) AddSample(limits []config.FleetLimit, reports []CellReport, active []incident.LimitBreach, start, end time.Duration) (update incident.LimitUpdate) {
	previous := w.since
	if end-w.lastSample > maxSampleGap {
		previous = nil
	}
	w.since = map[change]time.Duration{}
	w.lastSample = end
	w.isDecided = true
	hasLasted := func(pending change, hold time.Duration) bool {
		since, isRunning := previous[pending]
		if !isRunning {
			since = end
		}
		w.since[pending] = since
		w.isDecided = w.isDecided && pending.isEnd
		return start-since >= hold && len(update.Begun)+len(update.Ended) < maxChanges
	}
	// remaining maps the name of a limit to its active tenants that no sum has confirmed.
	remaining := map[string][]string{}
	for _, breach := range active {
		remaining[breach.Limit] = append(remaining[breach.Limit], breach.Tenant)
	}
	for index := range limits {
		limit := &limits[index]
		status, tenants := BuildStatus(limit, reports), remaining[limit.Name]
		delete(remaining, limit.Name)
		w.isDecided = w.isDecided && len(status.Unchecked) == 0
		for _, usage := range status.Tenants {
			breach := incident.LimitBreach{Limit: limit.Name, Tenant: usage.Tenant}
			if usage.Used <= status.Limit {
				break
			}
			if position := slices.Index(tenants, usage.Tenant); position >= 0 {
				tenants = slices.Delete(tenants, position, position+1)
			} else if !isPagedElsewhere(breach, reports) && hasLasted(change{breach, false}, limit.GetHold()) {
				update.Begun = append(update.Begun, incident.BegunBreach{
					LimitBreach: breach, Severity: cmp.Or(limit.Severity, api.SeverityCritical),
					Summary: display.SummarizeUsage(&status, &usage), Details: display.DescribeShares(&status, &usage),
				})
			}
		}
		for _, tenant := range tenants {
			if breach := (incident.LimitBreach{Limit: limit.Name, Tenant: tenant}); len(status.Unchecked) == 0 && hasLasted(change{breach, true}, limit.GetHold()) {
				update.Ended = append(update.Ended, breach)
			}
		}
	}
	// The limits that remain are no longer configured.
	for _, breach := range active {
		if remaining[breach.Limit] != nil && len(update.Begun)+len(update.Ended) < maxChanges {
			update.Ended = append(update.Ended, breach)
		}
	}
	return update
}

func isPagedElsewhere(breach incident.LimitBreach, reports []CellReport) bool {
	return slices.ContainsFunc(reports, func(report CellReport) bool {
		return report.Err == nil && (report.IsPreferred || slices.Contains(report.Usage.TakenOverBreaches, api.LimitBreach(breach)))
	})
}
