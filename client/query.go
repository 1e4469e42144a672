package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

const (
	queryTimeout    = time.Minute
	queryHedgeDelay = 500 * time.Millisecond
	statusTimeout   = 3 * time.Second
	maxRedirects    = 8
)

// Status returns the status of the cell at Options.Servers, from a ready node if there is one.
func (c *Client) Status(ctx context.Context) (api.Status, error) { return c.ClusterStatus(ctx, "") }

// ClusterStatus is Status from the cell that owns cluster, reduced to the epochs of that cluster. A write
// token for the cluster is enough.
func (c *Client) ClusterStatus(ctx context.Context, cluster string) (api.Status, error) {
	var readyStatus, unreadyStatus atomic.Pointer[api.Status]
	r := newQuery("/v1/status", url.Values{"cluster": {cluster}})
	r.timeout, r.hedgeDelay = statusTimeout, c.options.HedgeDelay
	r.accept = func(body *bufio.Reader) error {
		status := &api.Status{}
		if err := decodeDocument(body, status); err != nil {
			return err
		}
		if !status.Ready {
			unreadyStatus.CompareAndSwap(nil, status)
			return errors.New("node is not ready")
		}
		readyStatus.Store(status)
		return nil
	}
	body, err := c.executeAtOwner(ctx, cluster, r)
	if err == nil {
		status := *readyStatus.Load()
		if status.Replaced {
			_ = c.checkRoute(cluster, c.findPool(cluster)) // A later call takes the route to the successor.
		}
		return status, body.Close()
	}
	if status := unreadyStatus.Load(); status != nil {
		return *status, nil
	}
	return api.Status{}, err
}

// Verdicts returns the verdicts of cluster with from <= version <= to, in version order.
func (c *Client) Verdicts(ctx context.Context, cluster string, from, to int64) ([]api.Verdict, error) {
	var verdicts []api.Verdict
	err := c.ScanVerdicts(ctx, cluster, from, to, appendTo(&verdicts))
	return verdicts, err
}

// ScanVerdicts is Verdicts in constant memory. It stops at the first error of visit and returns it.
func (c *Client) ScanVerdicts(ctx context.Context, cluster string, from, to int64, visit func(api.Verdict) error) error {
	return scanLines(ctx, c, cluster, newQuery("/v1/verdicts", encodeRange(cluster, from, to)), visit)
}

// Window summarizes the verdicts of cluster with from <= version <= to.
func (c *Client) Window(ctx context.Context, cluster string, from, to int64) (api.WindowResult, error) {
	window, err := c.DescribeWindow(ctx, cluster, from, to)
	return window.Result, err
}

// DescribeWindow is Window with the rules that were off, of which its result says nothing.
func (c *Client) DescribeWindow(ctx context.Context, cluster string, from, to int64) (api.Window, error) {
	var window api.Window
	err := c.fetchDocument(ctx, cluster, newQuery("/v1/window", encodeRange(cluster, from, to)), &window)
	return window, err
}

// Findings returns the conditions that hold now in cluster, or in every cluster of the cell if it is empty.
func (c *Client) Findings(ctx context.Context, cluster string) ([]api.Finding, error) {
	var findings []api.Finding
	err := c.ScanFindings(ctx, api.FindingQuery{IncidentFilter: api.IncidentFilter{Cluster: cluster}}, func(line api.FindingLine) error {
		findings = append(findings, line.Finding)
		return nil
	})
	return findings, err
}

// ScanFindings passes the matching findings to visit, in constant memory. It stops at the first error of visit and
// returns it.
func (c *Client) ScanFindings(ctx context.Context, query api.FindingQuery, visit func(api.FindingLine) error) error {
	parameters := encodeIncidentFilter(query.IncidentFilter)
	parameters.Set("condition", string(query.Condition))
	parameters.Set("after", query.After)
	if query.Limit != 0 {
		parameters.Set("limit", strconv.Itoa(query.Limit))
	}
	return scanLines(ctx, c, query.Cluster, newQuery("/v1/findings", parameters), visit)
}

// Call makes an idempotent request to an endpoint that has no method of its own, on one node after another
// until one answers. It sends input as JSON and decodes the reply into output; either can be nil.
func (c *Client) Call(ctx context.Context, method, path string, input, output any) error {
	r := &request{method: method, path: path, timeout: queryTimeout, isLong: method != http.MethodGet}
	if method == http.MethodGet {
		r.hedgeDelay = queryHedgeDelay
	}
	if input != nil {
		if err := r.setJSONBody(input); err != nil {
			return err
		}
	}
	return c.fetchDocument(ctx, "", r, output)
}

// Download returns the body of GET path from the cell that owns cluster, or from Options.Servers if cluster
// is empty. The caller must close it.
func (c *Client) Download(ctx context.Context, cluster, path string) (io.ReadCloser, error) {
	body, err := c.executeAtOwner(ctx, cluster, &request{method: http.MethodGet, path: path, isLong: true})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// newQuery returns a hedged GET request without the empty parameters.
func newQuery(path string, parameters url.Values) *request {
	for name := range parameters {
		if parameters.Get(name) == "" {
			parameters.Del(name)
		}
	}
	if len(parameters) > 0 {
		path += "?" + parameters.Encode()
	}
	return &request{method: http.MethodGet, path: path, timeout: queryTimeout, hedgeDelay: queryHedgeDelay}
}

func encodeRange(cluster string, from, to int64) url.Values {
	return url.Values{"cluster": {cluster}, "from": {strconv.FormatInt(from, 10)}, "to": {strconv.FormatInt(to, 10)}}
}

// executeAtOwner runs r on the cell that owns cluster, following redirects.
func (c *Client) executeAtOwner(ctx context.Context, cluster string, r *request) (*replyBody, error) {
	if r.pool != nil {
		return r.pool.execute(ctx, r)
	}
	r.cluster = cluster
	for redirectCount := 0; ; redirectCount++ {
		pool := c.findPool(cluster)
		body, err := pool.execute(ctx, r)
		switch {
		case err == nil || cluster == "" || !mayBeLostCell(err):
		case ctx.Err() == nil && GetStatusCode(err) == 0:
			c.refreshRoutes(ctx, cluster, pool)
			err = cmp.Or(c.checkRoute(cluster, pool), err)
		case !errors.Is(ctx.Err(), context.Canceled):
			_ = c.checkRoute(cluster, pool) // The caller's next attempt takes a new route.
		}
		redirect := findRedirect(err)
		if redirect == nil || cluster == "" || redirectCount == maxRedirects {
			return body, err
		}
		if err := c.updateRoutesFrom(redirect.Server, redirect.Reply.CellMap); err != nil {
			return nil, err
		}
		if redirectCount == maxRedirects-1 {
			c.reloadRoutes(ctx)
		}
		if c.findPool(cluster) == pool {
			// The node has yet to apply a move that the client knows of, so ask the others.
			r.roundRobin = true
		}
	}
}

func (c *Client) fetchDocument(ctx context.Context, cluster string, r *request, output any) error {
	body, err := c.executeAtOwner(ctx, cluster, r)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := decodeDocument(&timedReader{body, queryTimeout}, output); err != nil {
		return fmt.Errorf("read the reply of %s: %w", body.node.url, err)
	}
	return nil
}

// decodeDocument reads body to its end, which lets the connection be reused.
func decodeDocument(body io.Reader, output any) error {
	content, err := io.ReadAll(body)
	if err != nil || output == nil {
		return err
	}
	return json.Unmarshal(content, output)
}

func scanLines[T any](ctx context.Context, c *Client, cluster string, r *request, visit func(T) error) error {
	body, err := c.executeAtOwner(ctx, cluster, r)
	if err != nil {
		return err
	}
	defer body.Close()
	decoder := json.NewDecoder(&timedReader{body, queryTimeout})
	for {
		var item T
		if err := decoder.Decode(&item); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the reply of %s: %w", body.node.url, err)
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}

func appendTo[T any](items *[]T) func(T) error {
	return func(item T) error {
		*items = append(*items, item)
		return nil
	}
}
