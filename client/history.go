package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// newReplayQuery is newQuery for a request that makes a node replay its logs, so it has no timeout and is not hedged.
func newReplayQuery(path string, parameters url.Values) *request {
	return &request{method: http.MethodGet, path: newQuery(path, parameters).path, isLong: true}
}

func formatOptionalTime(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format(time.RFC3339Nano)
}

// ListHolders returns the pods and claims that match query. GetStatusCode is 410, and the error names the oldest time, if
// no node has retained the moment. For the time before a move it asks the other cells too.
func (c *Client) ListHolders(ctx context.Context, query api.HolderQuery) (api.HolderList, error) {
	parameters := url.Values{
		"cluster": {query.Cluster}, "node": {query.Node}, "pool": {query.Pool}, "device": {query.Device}, "tenant": {query.Tenant},
		"at": {formatOptionalTime(query.Time)},
	}
	if query.Version != 0 {
		parameters.Set("version", strconv.FormatInt(query.Version, 10))
	}
	var list api.HolderList
	ownerErr := c.fetchDocument(ctx, query.Cluster, newReplayQuery("/v1/holders", parameters), &list)
	if GetStatusCode(ownerErr) != http.StatusGone {
		return list, ownerErr
	}
	cells, err := c.listCellPools(ctx)
	if err != nil {
		return list, fmt.Errorf("%w; the other cells were not asked: %v", ownerErr, err) //nolint:errorlint // The status code is that of the owner.
	}
	parameters.Set("former_owner", "true")
	for _, cell := range cells {
		err := c.fetchFromAnyNode(ctx, cell.pool, newReplayQuery("/v1/holders", parameters), &list)
		if err == nil {
			return list, nil
		}
		if code := GetStatusCode(err); code != http.StatusNotFound && cell.pool != c.findPool(query.Cluster) && len(cells) > 1 {
			ownerErr = fmt.Errorf("%w; cell %s: %v", ownerErr, cell.name, err) //nolint:errorlint // The status code is that of the owner.
		}
	}
	return api.HolderList{}, ownerErr
}

// DownloadFormerExport is DownloadExport from the version from on, by the first cell that has retained that version,
// whether or not it still owns cluster. The export ends where the cluster left that cell.
func (c *Client) DownloadFormerExport(ctx context.Context, cluster string, from int64) (io.ReadCloser, error) {
	cells, err := c.listCellPools(ctx)
	if err != nil {
		return nil, err
	}
	parameters := encodeRange(cluster, from, math.MaxInt64)
	parameters.Set("former_owner", "true")
	var failures []error
	for _, cell := range cells {
		body, err := cell.pool.execute(ctx, newReplayQuery("/v1/export", parameters))
		if err == nil {
			return body, nil
		}
		failures = append(failures, fmt.Errorf("cell %s: %w", cell.name, err))
	}
	return nil, errors.Join(failures...)
}

// MeasureUsage returns the resource-hours of a tenant in all cells. It fails unless each one answers that is not
// removed. GetStatusCode is 410, and the error names the oldest time, if no node of a cell has retained query.Since.
// A zero query.Until means now.
func (c *Client) MeasureUsage(ctx context.Context, query api.UsageQuery) (api.UsageReport, error) {
	var total api.UsageReport
	removedCells, err := c.visitCells(ctx, func(pool *nodePool) error {
		parameters := url.Values{
			"tenant": {query.Tenant}, "since": {formatOptionalTime(query.Since)}, "until": {formatOptionalTime(query.Until)},
			"cluster": {query.Cluster}, "pool_prefix": {query.PoolPrefix},
		}
		var report api.UsageReport
		if err := c.fetchFromAnyNode(ctx, pool, newReplayQuery("/v1/resource-hours", parameters), &report); err != nil {
			return err
		}
		if total.Until.IsZero() {
			total, query.Until = report, report.Until
		} else {
			total.Add(report)
		}
		return nil
	})
	if err != nil {
		return api.UsageReport{}, err
	}
	total.Gaps = append(total.Gaps, removedCells...)
	for index := range total.Rows {
		total.Rows[index].Uncertain = total.Rows[index].Uncertain || len(removedCells) > 0
	}
	return total, total.CheckCoverage()
}

// BuildReport returns what all cells have checked and found during a time. It fails as MeasureUsage does.
func (c *Client) BuildReport(ctx context.Context, query api.ReportQuery) (api.Report, error) {
	var total api.Report
	removedCells, err := c.visitCells(ctx, func(pool *nodePool) error {
		parameters := url.Values{
			"tenant": {query.Tenant}, "since": {formatOptionalTime(query.Since)}, "until": {formatOptionalTime(query.Until)}, "cluster": {query.Cluster},
		}
		var report api.Report
		if err := c.fetchFromAnyNode(ctx, pool, newReplayQuery("/v1/report", parameters), &report); err != nil {
			return err
		}
		if total.Until.IsZero() {
			total, query.Until = report, report.Until
		} else {
			total.Add(report)
		}
		return nil
	})
	if err != nil {
		return api.Report{}, err
	}
	total.Gaps = append(total.Gaps, removedCells...)
	return total, total.CheckCoverage()
}

// visitCells calls visit for one cell after another. It returns a gap for each removed cell for which that fails.
func (c *Client) visitCells(ctx context.Context, visit func(*nodePool) error) (removedCells []api.HistoryGap, err error) {
	cells, err := c.listCellPools(ctx)
	for index := 0; err == nil && index < len(cells); index++ {
		cell := cells[index]
		switch err = visit(cell.pool); {
		case err == nil:
		case cell.isRemoved && ctx.Err() == nil:
			removedCells, err = append(removedCells, api.HistoryGap{Cell: cell.name, Reason: api.GapRemovedCell}), nil
		case cell.name != "":
			err = fmt.Errorf("cell %s: %w", cell.name, err)
		}
	}
	return removedCells, err
}

// cellPool has no name in a deployment of one cell.
type cellPool struct {
	name      string
	pool      *nodePool
	isRemoved bool
}

// listCellPools returns the nodes of every cell.
func (c *Client) listCellPools(ctx context.Context) (cells []cellPool, err error) {
	cellMap, err := c.CellMap(ctx)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cell := range cellMap.Cells {
		if c.cellPools[cell.Name] == nil {
			return nil, fmt.Errorf("the cell map has changed during the request, and lacks cell %s", cell.Name)
		}
		cells = append(cells, cellPool{cell.Name, c.cellPools[cell.Name], cell.State == api.CellRemoved})
	}
	if len(cells) == 0 {
		cells = []cellPool{{pool: c.homePool}}
	}
	return cells, nil
}

// fetchFromAnyNode asks each node of pool by itself after a 410, because the nodes retain different histories.
func (c *Client) fetchFromAnyNode(ctx context.Context, pool *nodePool, r *request, output any) error {
	fetch := func(pool *nodePool) error {
		body, err := pool.execute(ctx, &request{method: r.method, path: r.path, isLong: true})
		if err != nil {
			return err
		}
		defer body.Close()
		return decodeDocument(&timedReader{body, queryTimeout}, output)
	}
	err := fetch(pool)
	if GetStatusCode(err) == http.StatusGone && len(pool.nodes) > 1 && slices.ContainsFunc(pool.nodes, func(other *node) bool {
		single, err := c.newNodePool([]string{other.url})
		return err == nil && fetch(single) == nil
	}) {
		return nil
	}
	return err
}
