package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

// stampFlushDelay exceeds the interval at which a node writes its stamps.
const stampFlushDelay = 500 * time.Millisecond

// phaseMonitor collects the stamps and profiles of --phases.
type phaseMonitor struct {
	*benchmark
	// startOffset and endOffset bound the part of the load that is summarized.
	startOffset, endOffset time.Duration
	leaderIndex            int
	stampLines             []bytes.Buffer
	profiles               []nodeProfile
	stopReading            context.CancelFunc
	readers, profilers     errgroup.Group

	sentMutex sync.Mutex
	sent      stampIndex
}

func (b *benchmark) newPhaseMonitor() *phaseMonitor {
	m := &phaseMonitor{
		benchmark: b, endOffset: b.load.Options.Duration, sent: stampIndex{},
		stampLines: make([]bytes.Buffer, len(b.target.nodes)), profiles: make([]nodeProfile, len(b.target.nodes)),
	}
	if start, end, hasRelease := b.getReleaseOffsets(); hasRelease {
		m.startOffset, m.endOffset = start, end
	}
	return m
}

func (m *phaseMonitor) recordProgress(cluster string, version int64, isAcknowledged bool) {
	if isAcknowledged {
		return
	}
	series, sent := stampSeries{phaseSent, cluster}, stamp{version, time.Now().UnixNano()}
	m.sentMutex.Lock()
	defer m.sentMutex.Unlock()
	m.sent[series] = append(m.sent[series], sent)
}

func openURL(ctx context.Context, url string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s answered %s", url, reply.Status), reply.Body.Close())
	}
	return reply.Body, nil
}

// start must be called just before the load starts.
func (m *phaseMonitor) start(ctx context.Context) (err error) {
	if m.leaderIndex, err = m.target.findControlLeader(ctx); err != nil {
		return err
	}
	readContext, stopReading := context.WithCancel(ctx)
	m.stopReading = stopReading
	for index, url := range m.target.profilingURLs {
		body, err := openURL(readContext, url+phasetrace.Path)
		if err != nil {
			return fmt.Errorf("--phases needs a build that serves its stamps: %w", err)
		}
		m.readers.Go(func() error {
			defer body.Close()
			if _, err := m.stampLines[index].ReadFrom(body); readContext.Err() == nil {
				return errors.Join(fmt.Errorf("the stamps of %s ended early", url), err)
			}
			return nil
		})
	}
	for index, url := range m.target.profilingURLs {
		m.profilers.Go(func() (err error) {
			time.Sleep(m.startOffset)
			m.profiles[index], err = profileNode(ctx, m.target.local.Nodes[index], url, m.endOffset-m.startOffset, m.profileDirectory)
			m.profiles[index].IsLeader = index == m.leaderIndex
			return err
		})
	}
	return nil
}

// finish must be called once the feeds have stopped.
func (m *phaseMonitor) finish(feeds *feedSet, report load.Report) (*phaseResult, error) {
	time.Sleep(stampFlushDelay)
	m.stopReading()
	if err := errors.Join(m.readers.Wait(), m.profilers.Wait()); err != nil {
		return nil, err
	}
	indexes := make([]stampIndex, len(m.stampLines))
	for index := range indexes {
		indexes[index] = stampIndex{}
		if err := indexes[index].addLines(m.stampLines[index].Bytes()); err != nil {
			return nil, err
		}
	}
	indexes = append(indexes, m.sent)
	for _, index := range indexes {
		index.sortStamps()
	}
	var samples []tracedSample
	var lags []time.Duration
	for alertIndex := range feeds.feeds[0].alerts {
		alert := &feeds.feeds[0].alerts[alertIndex]
		dueTime := alert.Time.Add(report.TimeShift)
		if offset := dueTime.Sub(report.Start); offset < m.startOffset || offset > m.endOffset || m.sent[stampSeries{phaseSent, alert.Cluster}] == nil {
			continue
		}
		var latencies []time.Duration
		for nodeIndex, f := range feeds.feeds {
			traced := traceAlert(alert, dueTime, f.arrivalTimes[alertIndex], indexes, indexes[nodeIndex])
			traced.isInLargest = alert.Cluster == m.fleet.Clusters[0].Name
			samples, latencies = append(samples, traced), append(latencies, traced.latency)
		}
		lags = append(lags, slices.Max(latencies)-slices.Min(latencies))
	}
	if len(samples) == 0 {
		return nil, errors.New("--phases needs at least one alert")
	}
	summary := summarizePhases(samples, indexes[m.leaderIndex][stampSeries{phase: phasetrace.GarbageCollected}])
	summary.LastNodeLag, summary.Nodes = summarizeLatencies(lags), m.profiles
	return summary, nil
}
