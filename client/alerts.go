package client

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Alert returns the alert of the action with the given ID, from whichever cell raised it. GetStatusCode is
// 404 if there is none.
func (c *Client) Alert(ctx context.Context, id string) (api.Alert, error) {
	var alert api.Alert
	err := c.fetchDocument(ctx, "", newQuery("/v1/alerts/"+url.PathEscape(id), nil), &alert)
	if GetStatusCode(err) == http.StatusNotFound {
		fleetErr := c.fetchDocument(ctx, "", newQuery("/v1/fleet/alerts/"+url.PathEscape(id), nil), &alert)
		if GetStatusCode(fleetErr) != http.StatusNotFound {
			err = fleetErr
		}
	}
	return alert, err
}

// Alerts returns the matching alerts of the cell at Options.Servers, in order of Seq.
func (c *Client) Alerts(ctx context.Context, query api.AlertQuery) ([]api.Alert, error) {
	var alerts []api.Alert
	err := c.ScanAlerts(ctx, query, appendTo(&alerts))
	return alerts, err
}

// ScanAlerts is Alerts in constant memory. It stops at the first error of visit and returns it.
func (c *Client) ScanAlerts(ctx context.Context, query api.AlertQuery, visit func(api.Alert) error) error {
	return scanAlertLines(ctx, c, newAlertQuery("/v1/alerts", encodeAlertQuery(query)), visit)
}

// FollowAlerts is ScanAlerts that goes on with new alerts, each exactly once, until ctx ends, visit fails or
// query.Limit is reached. It reads from two nodes, and replaces one that fails, is paused or loses quorum.
func (c *Client) FollowAlerts(ctx context.Context, query api.AlertQuery, visit func(api.Alert) error) error {
	return c.FollowAlertsAndPositions(ctx, query, visit, func(uint64, uint32) error { return nil })
}

// FollowAlertsAndPositions is FollowAlerts that also reports each seq up to which no further alert matches. Unlike
// the Seq of the last match, it stays valid as query.After when the alerts in between expire.
func (c *Client) FollowAlertsAndPositions(
	ctx context.Context, query api.AlertQuery, visit func(api.Alert) error, visitPosition func(seq uint64, generation uint32) error,
) error {
	// remaining is the query that resumes at the last match.
	lastSeq, remaining := query.After, query
	remaining.Newest = 0
	source := &feedSource{client: c}
	if !query.AllowAnyOwner {
		source.cluster = query.Cluster
	}
	err := followFeed(ctx, source, "/v1/alerts", encodeAlertQuery(query), query.Limit,
		func(line feedLine, parameters url.Values) (bool, error) {
			if max(line.Seq, line.PassedSeq) <= lastSeq {
				return false, nil
			}
			lastSeq = max(line.Seq, line.PassedSeq)
			parameters.Set("after", strconv.FormatUint(lastSeq, 10))
			parameters.Set(api.HeaderFeedGeneration, strconv.FormatUint(uint64(line.Generation), 10))
			if line.Seq == 0 {
				return false, visitPosition(lastSeq, line.Generation)
			}
			remaining.After, remaining.Generation, remaining.Limit = line.Seq, new(line.Generation), max(remaining.Limit-1, 0)
			return true, visit(line.Alert)
		}, func(line []byte) bool { return hasSeqUpTo(line, lastSeq) }, followTwoNodes)
	// The cell may have lost only alerts that do not match. Without a generation, it cannot tell that of the last match.
	if GetStatusCode(err) != http.StatusConflict || lastSeq == remaining.After || remaining.After != 0 && remaining.Generation == nil {
		return err
	}
	if err := visitPosition(remaining.After, *cmp.Or(remaining.Generation, new(uint32))); err != nil {
		return err
	}
	return c.FollowAlertsAndPositions(ctx, remaining, visit, visitPosition)
}

// feedLine is an alert, or a position of api.HeaderFeedPositions.
type feedLine struct {
	api.Alert
	PassedSeq uint64 `json:"passed_seq"`
}

// hasSeqUpTo reports whether line starts with a seq of at most lastSeq. A node writes that field first.
func hasSeqUpTo(line []byte, lastSeq uint64) bool {
	rest, hasPrefix := bytes.CutPrefix(line, []byte(`{"seq":`))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	seq, err := strconv.ParseUint(string(digits), 10, 64)
	return hasPrefix && err == nil && seq <= lastSeq
}

// newAlertQuery is newQuery, but moves the feed's headers from parameters to the request's header.
func newAlertQuery(path string, parameters url.Values) *request {
	header := http.Header{}
	parameters = maps.Clone(parameters)
	for _, name := range []string{api.HeaderFeedGeneration, api.HeaderFeedAnyOwner, api.HeaderFeedSkipExpired} {
		header[name] = parameters[name]
		parameters.Del(name)
	}
	r := newQuery(path, parameters)
	r.header = header
	return r
}

func encodeAlertQuery(query api.AlertQuery) url.Values {
	parameters := url.Values{
		"cluster": {query.Cluster},
		"tenant":  {query.Tenant},
		"rule":    {string(query.Rule)},
		"node":    {query.Node},
		"actor":   {query.Actor},
	}
	for name, seq := range map[string]uint64{"after": query.After, "before": query.Before} {
		if seq != 0 {
			parameters.Set(name, strconv.FormatUint(seq, 10))
		}
	}
	if query.AllowAnyOwner {
		parameters.Set(api.HeaderFeedAnyOwner, "true")
	}
	if query.SkipExpired {
		parameters.Set(api.HeaderFeedSkipExpired, "true")
	}
	if query.Generation != nil {
		parameters.Set(api.HeaderFeedGeneration, strconv.FormatUint(uint64(*query.Generation), 10))
	}
	for name, value := range map[string]int{"limit": query.Limit, "newest": query.Newest} {
		if value != 0 {
			parameters.Set(name, strconv.Itoa(value))
		}
	}
	for name, value := range map[string]time.Time{"since": query.Since, "until": query.Until} {
		if !value.IsZero() {
			parameters.Set(name, value.Format(time.RFC3339Nano))
		}
	}
	return parameters
}
