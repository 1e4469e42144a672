package recorder

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

const (
	statusInterval    = 100 * time.Millisecond
	probeInterval     = 50 * time.Millisecond
	reconnectInterval = 20 * time.Millisecond
	probeActionCount  = 20
	// requestTimeout exceeds the longest pause that a test injects, to record the first answer after it.
	requestTimeout = time.Minute
)

// observer reads from one node. It uses plain HTTP, so that no retry or failover of the Go client hides an answer.
type observer struct {
	recorder   *Recorder
	httpClient *http.Client
	url, token string
	record     history.Node
	feed       feed
}

func (o *observer) sendRequest(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, o.url+path, body)
	if err != nil {
		return nil, err
	}
	if o.token != "" {
		request.Header.Set("Authorization", "Bearer "+o.token)
	}
	return o.httpClient.Do(request)
}

// readLines passes each complete, non-empty line of the reply to GET path to visit.
func (o *observer) readLines(ctx context.Context, path string, visit func(line []byte) error) error {
	response, err := o.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("GET %s: %s: %s", o.url+path, response.Status, body)
	}
	scanner := bufio.NewScanner(response.Body)
	scanner.Buffer(nil, math.MaxInt32)
	scanner.Split(scanCompleteLines)
	for scanner.Scan() {
		if len(scanner.Bytes()) > 0 {
			if err := visit(scanner.Bytes()); err != nil {
				return fmt.Errorf("GET %s: %w", o.url+path, err)
			}
		}
	}
	return scanner.Err()
}

// scanCompleteLines is bufio.ScanLines, but fails at a last line without its newline, as when a node is killed.
func scanCompleteLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	advance, line, _ = bufio.ScanLines(data, false)
	if advance == 0 && atEOF && len(data) > 0 {
		return 0, nil, io.ErrUnexpectedEOF
	}
	return advance, line, nil
}

func (o *observer) readDocument(ctx context.Context, path string, document any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return o.readLines(ctx, path, func(line []byte) error { return json.Unmarshal(line, document) })
}

func (o *observer) readVerdicts(ctx context.Context, cluster, query string) (verdicts history.VerdictLog, err error) {
	// A run has up to 10^8 verdict lines, so the usual form of a safe one bypasses the JSON decoder.
	safePrefix, safeSuffix := []byte(`{"id":"`+cluster+":"), []byte(`","verdict":"safe"}`)
	err = o.readLines(ctx, "/v1/verdicts?"+query, func(line []byte) error {
		verdict := api.Verdict{Verdict: api.OutcomeSafe}
		if bytes.HasPrefix(line, safePrefix) && bytes.HasSuffix(line, safeSuffix) {
			verdict.ID = string(line[len(safePrefix) : len(line)-len(safeSuffix)])
		} else if err := json.Unmarshal(line, &verdict); err != nil {
			return err
		}
		version, err := strconv.ParseInt(strings.TrimPrefix(verdict.ID, cluster+":"), 10, 64)
		verdicts.Append(version, history.Verdict{Outcome: verdict.Verdict, Rules: verdict.Rules})
		return err
	})
	return verdicts, err
}

func (o *observer) readAlerts(ctx context.Context, query string, destination *feed) error {
	return o.readLines(ctx, "/v1/alerts?"+query, func(line []byte) error { return destination.addLine(line, o.recorder.Now()) })
}

func (o *observer) followAlerts(ctx context.Context) error {
	return o.readAlerts(ctx, fmt.Sprintf("follow=true&after=%d", o.feed.getLastSeq()), &o.feed)
}

func (o *observer) recordStatus(ctx context.Context) error {
	start := o.recorder.Now()
	var reply api.Status
	if err := o.readDocument(ctx, "/v1/status", &reply); err != nil {
		return err
	}
	status := history.NewStatus(history.Interval{Start: start, End: o.recorder.Now()}, reply)
	o.record.Name = reply.Node
	o.record.Statuses = append(o.record.Statuses, status)
	return nil
}

func formatRangeQuery(cluster string, versions api.VersionRange) string {
	return fmt.Sprintf("cluster=%s&from=%d&to=%d", cluster, versions.From, versions.To)
}

func (o *observer) recordProbe(ctx context.Context) (err error) {
	source := o.recorder.sources[rand.IntN(len(o.recorder.sources))]
	probe := history.Probe{Cluster: source.Name(), Range: source.chooseRange(probeActionCount)}
	query := formatRangeQuery(probe.Cluster, probe.Range)
	probe.Start = o.recorder.Now()
	var window api.Window
	if err := o.readDocument(ctx, "/v1/window?"+query, &window); err != nil {
		return err
	}
	probe.Window, probe.End = window.Result, o.recorder.Now()
	if probe.Verdicts, err = o.readVerdicts(ctx, probe.Cluster, query); err == nil {
		o.record.Probes = append(o.record.Probes, probe)
	}
	return err
}

// checkCurrent returns nil if the node calls each cluster of versions current, and has checked that version.
func (o *observer) checkCurrent(ctx context.Context, versions map[string]int64) error {
	var status api.Status
	// The last attempt must report the node's state, not the deadline of ctx.
	if err := o.readDocument(context.WithoutCancel(ctx), "/v1/status", &status); err != nil {
		return err
	}
	// history.Check reports a cluster that has no source.
	status.Clusters = slices.DeleteFunc(status.Clusters, func(cluster api.ClusterStatus) bool {
		_, hasSource := versions[cluster.Cluster]
		return !hasSource
	})
	if len(status.Clusters) < len(versions) {
		return fmt.Errorf("%s lists %d of %d clusters: %+v", o.url, len(status.Clusters), len(versions), status.Health)
	}
	for _, cluster := range status.Clusters {
		if cluster.State != api.StateCurrent || cluster.CheckedVersion < versions[cluster.Cluster] {
			return fmt.Errorf("%s reports %s as %s (%s) at version %d, expected current at version %d: %+v",
				o.url, cluster.Cluster, cluster.State, cluster.Reason, cluster.CheckedVersion, versions[cluster.Cluster], status.Health)
		}
	}
	return nil
}

// recordFinalState reads every verdict and alert once the node is current. It reads them even if ctx ends first,
// so that the history shows what is missing.
func (o *observer) recordFinalState(ctx context.Context, violationCount int) error {
	progressErr := errors.Join(o.recorder.WaitUntilCurrent(ctx, o.url), o.feed.waitForAlerts(ctx, "the feed of "+o.url, violationCount))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*requestTimeout)
	defer cancel()
	var finalFeed feed
	if err := o.readAlerts(ctx, "after=0", &finalFeed); err != nil {
		return errors.Join(progressErr, err)
	}
	final := &history.FinalState{Alerts: finalFeed.alerts, Verdicts: map[string]history.VerdictLog{}}
	for _, source := range o.recorder.sources {
		verdicts, err := o.readVerdicts(ctx, source.Name(), formatRangeQuery(source.Name(), api.VersionRange{From: 1, To: math.MaxInt64}))
		if err != nil {
			return errors.Join(progressErr, err)
		}
		source.updateState(func() {
			if slices.Equal(verdicts.Versions, source.record.Expected.Versions) {
				verdicts.Versions = source.record.Expected.Versions // Equal lists share their memory.
			}
		})
		final.Verdicts[source.Name()] = verdicts
	}
	o.record.Final = final
	return progressErr
}
