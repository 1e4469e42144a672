package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/console"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

const (
	maxCachedTimelines = 8
	// A result expires after timelineRefreshFactor times as long as its replay took, so an open page takes a tenth of a core at most.
	timelineRefreshFactor = 10
	// A timeline whose time has passed changes only if a lost window is declared later.
	minRecentTimelineAge, minPastTimelineAge = 2 * time.Second, time.Minute
	timelineReplayTimeout                    = 2 * time.Minute
)

type cachedTimeline struct {
	query    intervals.TimelineQuery
	timeline intervals.Timeline
	err      error
	expiry   time.Time
}

// timelineCache keeps the page, which asks every second, from replaying each time. The zero value is ready.
type timelineCache struct {
	// mutex is held during a replay.
	mutex sync.Mutex
	// entries has the oldest first.
	entries []cachedTimeline
}

// findTimeline finishes its replay even if ctx ends, so that the page's next request finds the result.
func (s *Server) findTimeline(ctx context.Context, query intervals.TimelineQuery) (intervals.Timeline, error) {
	cache := &s.timelines
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, entry := range cache.entries {
		if entry.query == query && time.Now().Before(entry.expiry) {
			return entry.timeline, entry.err
		}
	}
	if err := ctx.Err(); err != nil {
		return intervals.Timeline{}, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timelineReplayTimeout)
	defer cancel()
	entry, startedAt, hasPassed := cachedTimeline{query: query}, time.Now(), s.node.GetCellTime().After(query.Until)
	minAge := minRecentTimelineAge
	if entry.timeline, entry.err = s.node.ReplayTimeline(ctx, query); entry.err == nil && hasPassed {
		minAge = minPastTimelineAge
	}
	entry.expiry = time.Now().Add(max(timelineRefreshFactor*time.Since(startedAt), minAge))
	cache.entries = append(cache.entries[max(len(cache.entries)+1-maxCachedTimelines, 0):], entry)
	return entry.timeline, entry.err
}

func (s *Server) getConsoleHolders(w http.ResponseWriter, r *http.Request) error {
	p := readParameters(r)
	p.require("cluster", "at")
	name, _ := action.SplitEpoch(p.getCluster())
	page := console.HolderPage{Pool: p.getString("pool"), Device: p.getString("device"), Time: p.getTime("at").UTC()}
	filter := api.IncidentFilter{Cluster: name, Node: p.getString("node")}
	if (filter.Node == "") == (page.Pool == "") {
		p.reject("expected either parameter node or parameter pool")
	}
	if err := p.check(); err != nil {
		return err
	}
	var err error
	page.Timeline, err = s.findTimeline(r.Context(), intervals.TimelineQuery{
		Cluster: name, Node: filter.Node, Pool: page.Pool, Since: page.Time.Add(-console.HolderPageRadius), Time: page.Time, Until: page.Time.Add(console.HolderPageRadius),
	})
	if err != nil {
		if code := findStatusCode(err); code == http.StatusGone {
			return newHTTPError(code, "%s. 'plimsoll holders --at' also reads the archive", err.Error())
		}
		return err
	}
	page.View = s.newView(r.Context(), filter)
	if page.IsConfirmed && page.NameWarning == "" && !page.IsClusterUnknown() {
		ctx, cancel := context.WithTimeout(r.Context(), consoleTimeout)
		defer cancel()
		page.NameWarning = s.describeUnknownInventory(ctx, name, filter.Node, page.Pool, page.Device)
	}
	return console.WriteView(w, "holders", &page)
}
