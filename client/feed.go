package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"time"
)

const feedConnectTimeout = 3 * time.Second

var errLimitReached = errors.New("alert limit is reached")

// followFeed passes each line of a feed to handle, across reconnections, until limit alerts (0 for no limit)
// are handled. handle stores the position to resume from in parameters, and reports whether the line is an alert.
func followFeed[T any](
	ctx context.Context, c *Client, path string, parameters url.Values, limit int,
	handle func(line T, parameters url.Values) (bool, error),
) (err error) {
	deliver := func(line T) error {
		isAlert, err := handle(line, parameters)
		if err == nil && isAlert {
			if limit--; limit == 0 {
				return errLimitReached
			}
		}
		return err
	}
	// "newest" is not a position: repeated after a failover, it could skip the alerts raised in between.
	if parameters.Has("newest") {
		err = scanLines(ctx, c, "", newQuery(path, parameters), deliver)
	}
	parameters.Del("newest")
	parameters.Del("limit")
	parameters.Set("follow", "true")
	parameters.Set("keepalive", (c.options.FeedTimeout / 3).String())
	for err == nil {
		err = followOneNode(ctx, c, newQuery(path, parameters), deliver)
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

// followOneNode reads the first feed that sends a byte, and returns nil when it breaks or is silent for
// FeedTimeout. A node without contact to the control leader sends no keep-alive, so a healthy node wins.
func followOneNode[T any](ctx context.Context, c *Client, r *request, deliver func(T) error) error {
	r.timeout, r.hedgeDelay, r.retry = feedConnectTimeout+c.options.FeedTimeout, c.options.FeedTimeout/6, true
	r.accept = func(body *bufio.Reader) error {
		_, err := body.Peek(1)
		return err
	}
	body, err := c.homePool.execute(ctx, r)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewReader(&timedReader{body, c.options.FeedTimeout})
	for {
		line, err := lines.ReadBytes('\n')
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			body.node.avoid()
			return waitBeforeRetry(ctx, time.Now())
		case len(line) == 1:
			continue
		}
		var item T
		if err := json.Unmarshal(line, &item); err != nil {
			return fmt.Errorf("decode the feed of %s: %w", body.node.url, err)
		}
		if err := deliver(item); err != nil {
			return err
		}
	}
}
