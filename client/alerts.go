package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

const feedConnectTimeout = 3 * time.Second

// errLimitReached ends a feed that has delivered AlertQuery.Limit alerts.
var errLimitReached = errors.New("alert limit is reached")

// Alert returns the alert of the action with the given ID. GetStatusCode is 404 if there is none.
func (c *Client) Alert(ctx context.Context, id string) (api.Alert, error) {
	var alert api.Alert
	err := c.fetchDocument(ctx, "", newQuery("/v1/alerts/"+url.PathEscape(id), nil), &alert)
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
	return scanLines(ctx, c, "", newQuery("/v1/alerts", encodeAlertQuery(query)), visit)
}

// FollowAlerts is ScanAlerts that goes on with new alerts, each exactly once, until ctx ends, visit fails or
// query.Limit is reached. When its node fails, is paused or loses quorum, it resumes on another.
func (c *Client) FollowAlerts(ctx context.Context, query api.AlertQuery, visit func(api.Alert) error) error {
	remainingCount := query.Limit
	query.Limit = 0
	deliver := func(alert api.Alert) error {
		query.After, query.Newest = alert.Seq, 0
		if err := visit(alert); err != nil {
			return err
		}
		if remainingCount--; remainingCount == 0 {
			return errLimitReached
		}
		return nil
	}
	for {
		body, err := c.openFeed(ctx, query)
		if err != nil {
			return err
		}
		err = c.readFeed(body, deliver)
		body.Close()
		switch {
		case errors.Is(err, errLimitReached):
			return nil
		case err != nil:
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		}
		body.node.avoid()
	}
}

// openFeed returns the first feed that sends a byte. A node that is out of touch with its cell sends no
// keep-alive, so a healthy node wins.
func (c *Client) openFeed(ctx context.Context, query api.AlertQuery) (*replyBody, error) {
	parameters := encodeAlertQuery(query)
	parameters.Set("follow", "true")
	parameters.Set("keepalive", (c.options.FeedTimeout / 3).String())
	r := newQuery("/v1/alerts", parameters)
	r.timeout, r.hedgeDelay, r.retry = feedConnectTimeout, c.options.FeedTimeout/6, true
	r.accept = func(body *bufio.Reader) error {
		_, err := body.Peek(1)
		return err
	}
	return c.homePool.execute(ctx, r)
}

// readFeed delivers alerts until the feed breaks or is silent for FeedTimeout, and then returns nil. Time
// spent in deliver does not count as silence.
func (c *Client) readFeed(body *replyBody, deliver func(api.Alert) error) error {
	timer := time.AfterFunc(c.options.FeedTimeout, body.cancel)
	defer timer.Stop()
	lines := bufio.NewReader(&timedReader{body, timer, c.options.FeedTimeout})
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return nil
		}
		if len(line) == 1 {
			continue
		}
		var alert api.Alert
		if err := json.Unmarshal(line, &alert); err != nil {
			return fmt.Errorf("decode an alert of %s: %w", body.node.url, err)
		}
		if err := deliver(alert); err != nil {
			return err
		}
	}
}

// timedReader runs timer during each read.
type timedReader struct {
	body    *replyBody
	timer   *time.Timer
	timeout time.Duration
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.body.Read(buffer)
}

func encodeAlertQuery(query api.AlertQuery) url.Values {
	parameters := url.Values{
		"cluster": {query.Cluster},
		"tenant":  {query.Tenant},
		"rule":    {string(query.Rule)},
		"node":    {query.Node},
		"actor":   {query.Actor},
	}
	for name, value := range map[string]uint64{"after": query.After, "limit": uint64(query.Limit), "newest": uint64(query.Newest)} {
		if value != 0 {
			parameters.Set(name, strconv.FormatUint(value, 10))
		}
	}
	for name, value := range map[string]time.Time{"since": query.Since, "until": query.Until} {
		if !value.IsZero() {
			parameters.Set(name, value.Format(time.RFC3339Nano))
		}
	}
	return parameters
}
