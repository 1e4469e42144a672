package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

const feedTimeout = time.Minute

// feed records the alerts of one node, without their evidence, and when each arrived.
type feed struct {
	source       node
	alerts       []api.Alert
	arrivalTimes []time.Time
	alertCount   atomic.Uint64
	err          error
}

func (f *feed) recordAlert(alert api.Alert) error {
	f.arrivalTimes = append(f.arrivalTimes, time.Now())
	f.alerts = append(f.alerts, api.Alert{
		Seq: alert.Seq, ID: alert.ID, Cluster: alert.Cluster, Version: alert.Version, Rules: alert.Rules, Time: alert.Time, RaisedAt: alert.RaisedAt,
	})
	f.alertCount.Add(1)
	return nil
}

// feedSet follows the alerts after startSeq on several nodes.
type feedSet struct {
	feeds     []*feed
	startSeq  uint64
	cancel    context.CancelFunc
	followers sync.WaitGroup
}

func fetchNewestSeq(ctx context.Context, source node) (uint64, error) {
	alerts, err := source.client.Alerts(ctx, api.AlertQuery{Newest: 1})
	if len(alerts) == 0 {
		return 0, err
	}
	return alerts[0].Seq, err
}

func followFeeds(ctx context.Context, nodes []node) (*feedSet, error) {
	startSeq, err := fetchNewestSeq(ctx, nodes[0])
	if err != nil {
		return nil, err
	}
	return followFeedsAfter(ctx, nodes, startSeq), nil
}

func followFeedsAfter(ctx context.Context, nodes []node, startSeq uint64) *feedSet {
	s := &feedSet{startSeq: startSeq}
	ctx, s.cancel = context.WithCancel(ctx)
	for _, source := range nodes {
		f := &feed{source: source}
		s.feeds = append(s.feeds, f)
		s.followers.Go(func() { f.err = source.client.FollowAlerts(ctx, api.AlertQuery{After: startSeq}, f.recordAlert) })
	}
	return s
}

func (s *feedSet) stop() {
	s.cancel()
	s.followers.Wait()
}

// waitForNewestAlert stops each feed at the alert that is the newest now.
func (s *feedSet) waitForNewestAlert(ctx context.Context) error {
	newestSeq, err := fetchNewestSeq(ctx, s.feeds[0].source)
	if err != nil {
		return err
	}
	expectedCount := newestSeq - s.startSeq
	isBehind := func(f *feed) bool { return f.alertCount.Load() < expectedCount }
	for start := time.Now(); slices.ContainsFunc(s.feeds, isBehind) && time.Since(start) < feedTimeout && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	s.stop()
	for _, f := range s.feeds {
		if isBehind(f) {
			return errors.Join(fmt.Errorf("the feed of %s delivered %d of %d alerts", f.source.url, len(f.alerts), expectedCount), f.err)
		}
		f.alerts = f.alerts[:expectedCount]
	}
	return nil
}

func isSameAlert(a, b api.Alert) bool {
	return a.Seq == b.Seq && a.ID == b.ID && slices.Equal(a.Rules, b.Rules)
}

// checkEqual fails unless all feeds delivered the same alerts, with consecutive sequence numbers.
func (s *feedSet) checkEqual() error {
	for _, f := range s.feeds {
		for index, alert := range f.alerts {
			if seq := s.startSeq + uint64(index) + 1; alert.Seq != seq || !isSameAlert(alert, s.feeds[0].alerts[index]) {
				return fmt.Errorf("the feed of %s has %s with seq %d, expected %s with seq %d", f.source.url, alert.ID, alert.Seq, s.feeds[0].alerts[index].ID, seq)
			}
		}
	}
	return nil
}

// fetchStoredAlerts fails unless the alerts that source has stored start with those of the first feed.
func (s *feedSet) fetchStoredAlerts(ctx context.Context, source node) ([]api.Alert, error) {
	var stored feed
	if err := source.client.ScanAlerts(ctx, api.AlertQuery{After: s.startSeq}, stored.recordAlert); err != nil {
		return nil, err
	}
	if followed := s.feeds[0].alerts; !slices.EqualFunc(followed, stored.alerts[:min(len(followed), len(stored.alerts))], isSameAlert) {
		return nil, errors.New("the stored alerts differ from the followed feed")
	}
	return stored.alerts, nil
}

// sample is one arrival of an alert whose action was due at dueOffset into the load.
type sample struct {
	dueOffset, latency time.Duration
	cluster            *simulator.Cluster
	// feedName is the node or the cell whose feed had the alert.
	feedName string
}

func (s *feedSet) listSamples(fleet *simulator.Fleet, report load.Report) []sample {
	clusters := map[string]*simulator.Cluster{}
	for _, cluster := range fleet.Clusters {
		clusters[cluster.Name] = cluster
	}
	var samples []sample
	for _, f := range s.feeds {
		for index, alert := range f.alerts {
			if dueTime := alert.Time.Add(report.TimeShift); clusters[alert.Cluster] != nil {
				samples = append(samples, sample{dueTime.Sub(report.Start), f.arrivalTimes[index].Sub(dueTime), clusters[alert.Cluster], f.source.url})
			}
		}
	}
	return samples
}

// writeSamples does nothing if path is empty.
func writeSamples(path string, start time.Time, samples []sample) error {
	if path == "" {
		return nil
	}
	var lines []byte
	for _, s := range samples {
		lines = fmt.Appendf(lines, "%.3f %.1f %s\n", toUnixSeconds(start.Add(s.dueOffset)), s.latency.Seconds()*1000, s.feedName)
	}
	return os.WriteFile(path, lines, 0o600)
}

func toUnixSeconds(instant time.Time) float64 { return float64(instant.UnixMilli()) / 1000 }
