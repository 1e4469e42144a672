package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

const (
	// availabilityInterval is how often a followed cell's status is checked.
	availabilityInterval = 2 * time.Second
	refusalRetryInterval = 10 * time.Second
	// cellMapInterval is how often a followed feed looks for cells that were added, moved or removed.
	cellMapInterval = 100 * time.Millisecond
	// redirectRetryInterval is how often a cell is asked whether a followed cluster has moved to it.
	redirectRetryInterval = 500 * time.Millisecond
)

var (
	errLimitReached = errors.New("alert limit is reached")
	errCellChanged  = errors.New("the cell has other servers, or has been removed")
)

// feed is one read of the fleet's alerts.
type feed struct {
	view  *View
	visit func(*api.FleetAlert) error

	mutex      sync.Mutex
	query      api.AlertQuery
	cursor     Cursor
	alertCount int
}

// ReadAlerts passes the matching alerts after cursor to visit, one call at a time, with a notice for each cell
// that cannot be read. Each cell's alerts are in order of Seq. Without follow the cells are merged by RaisedAt;
// with follow no cell waits for another. It modifies cursor and ignores query.After.
func (v *View) ReadAlerts(ctx context.Context, cursor Cursor, query api.AlertQuery, follow bool, visit func(*api.FleetAlert) error) (err error) {
	f := &feed{view: v, visit: visit, query: query, cursor: cursor}
	switch {
	case query.Newest > 0:
		err = f.emitNewest(ctx)
	case !follow:
		err = f.mergeCells(ctx, v.listAllCells(), f.emitLine)
	}
	if err == nil && follow {
		err = f.followCells(ctx)
	}
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

func (f *feed) emitLine(line api.FleetAlert) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isAtLimit() {
		return errLimitReached
	}
	if line.Alert != nil {
		f.cursor.advancePast(&line)
		f.alertCount++
	}
	line.Cursor = f.cursor.String()
	if err := f.visit(&line); err != nil || !f.isAtLimit() {
		return err
	}
	return errLimitReached
}

// emitPosition moves the cursor past alerts of cell that do not match, in a line without a cell.
func (f *feed) emitPosition(cell string, position cellCursor) error {
	f.mutex.Lock()
	f.cursor[cell] = position
	f.mutex.Unlock()
	return f.emitLine(api.FleetAlert{})
}

func (f *feed) isAtLimit() bool { return f.query.Limit > 0 && f.alertCount == f.query.Limit }

func (f *feed) buildCellQuery(cell string) api.AlertQuery {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	query := f.query
	query.After = f.cursor[cell].seq
	query.AllowAnyOwner = true // A redirect has no position, so the cursor would fall behind the retention.
	if query.After != 0 {
		query.Generation = new(f.cursor[cell].generation)
	}
	return query
}

// emitNewest emits the end of the merged alerts, and moves the cursor past the others. It reads them twice, because
// keeping them would take their whole size for each request.
func (f *feed) emitNewest(ctx context.Context) error {
	type alertPosition struct {
		cell string
		cellCursor
	}
	var newest []alertPosition
	isReported := map[string]bool{}
	err := f.mergeCells(ctx, f.view.listAllCells(), func(line api.FleetAlert) error {
		if line.Alert == nil {
			isReported[line.Cell] = true
			return f.emitLine(line)
		}
		newest = append(newest, alertPosition{line.Cell, cellCursor{line.Seq, line.Generation}})
		if len(newest) > f.query.Newest {
			f.cursor[newest[0].cell] = newest[0].cellCursor
			newest = newest[1:]
		}
		return nil
	})
	if err != nil {
		return err
	}
	f.query.Newest = 0
	lastSeqs := map[string]uint64{}
	for _, position := range slices.Backward(newest) {
		lastSeqs[position.cell] = max(lastSeqs[position.cell], position.seq)
		if f.cursor[position.cell] = (cellCursor{position.seq - 1, position.generation}); position.seq == 1 {
			delete(f.cursor, position.cell)
		}
	}
	cells := slices.DeleteFunc(slices.Clone(f.view.listAllCells()), func(cell api.Cell) bool { return lastSeqs[cell.Name] == 0 })
	return f.mergeCells(ctx, cells, func(line api.FleetAlert) error {
		if line.Alert == nil && isReported[line.Cell] || line.Alert != nil && line.Seq > lastSeqs[line.Cell] {
			return nil
		}
		return f.emitLine(line)
	})
}

// cellScan is the unread alerts of one cell. A notice is its last line.
type cellScan struct {
	lines chan api.FleetAlert
	head  api.FleetAlert
}

func (s *cellScan) readHead() (hasLine bool) {
	s.head, hasLine = <-s.lines
	return hasLine
}

func (s *cellScan) getHeadTime() time.Time {
	if s.head.Alert == nil {
		return time.Time{}
	}
	return s.head.RaisedAt
}

func (f *feed) mergeCells(ctx context.Context, cells []api.Cell, emit func(api.FleetAlert) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var scans []*cellScan
	for _, cell := range cells {
		scan := &cellScan{lines: make(chan api.FleetAlert, 16)}
		go f.view.scanCell(ctx, cell.Name, f.buildCellQuery(cell.Name), scan.lines)
		scans = append(scans, scan)
	}
	scans = slices.DeleteFunc(scans, func(scan *cellScan) bool { return !scan.readHead() })
	for len(scans) > 0 {
		oldest := slices.MinFunc(scans, func(a, b *cellScan) int { return a.getHeadTime().Compare(b.getHeadTime()) })
		if err := emit(oldest.head); err != nil {
			return err
		}
		if !oldest.readHead() {
			scans = slices.DeleteFunc(scans, func(scan *cellScan) bool { return scan == oldest })
		}
	}
	return ctx.Err()
}

func (v *View) scanCell(ctx context.Context, cell string, query api.AlertQuery, lines chan<- api.FleetAlert) {
	defer close(lines)
	// sendLine fails only if the reader is gone.
	sendLine := func(line api.FleetAlert) error {
		select {
		case lines <- line:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	sendAlert := func(alert api.Alert) error { return sendLine(api.FleetAlert{Cell: cell, Alert: &alert}) }
	if v.isRemoved(cell) {
		if err := v.scanArchive(ctx, cell, query, sendAlert); err != nil {
			_ = sendLine(newErrorNotice(cell, err))
		}
		return
	}
	// The status has a short timeout, so a silent cell does not delay the merge for a whole query timeout.
	if status := v.fetchReport(ctx, cell).status; status.Reason != "" {
		_ = sendLine(api.FleetAlert{Cell: cell, Unavailable: status.Reason, Error: status.Error})
		return
	}
	cellClient, err := v.getClient(cell)
	if err == nil {
		err = scanAlertsWithResume(ctx, cellClient, query, sendAlert)
	}
	if err != nil && !isRedirect(err) {
		_ = sendLine(newErrorNotice(cell, err))
	}
}

// scanAlertsWithResume requests the rest of a reply that fails after at least one alert. A cell aborts a reply that is
// not read in time, as when its alerts wait in the merge behind those of another cell.
func scanAlertsWithResume(ctx context.Context, cellClient *client.Client, query api.AlertQuery, visit func(api.Alert) error) error {
	for {
		startSeq, alertCount, maxCount := query.After, 0, cmp.Or(query.Newest, query.Limit)
		err := cellClient.ScanAlerts(ctx, query, func(alert api.Alert) error {
			query.After, query.Generation = alert.Seq, &alert.Generation
			alertCount++
			return visit(alert)
		})
		if err == nil || ctx.Err() != nil || query.After == startSeq {
			return err
		}
		if alertCount == maxCount {
			return nil
		}
		query.Newest, query.Limit = 0, max(0, maxCount-alertCount)
	}
}

// scanArchive reads the alerts of a removed cell from the directory's cell. It ignores the limits of query.
func (v *View) scanArchive(ctx context.Context, cell string, query api.AlertQuery, visit func(api.Alert) error) error {
	directory, err := v.getClient(v.ownership.Index().CellMap().Directory)
	if err != nil {
		return err
	}
	if err = checkArchivedCursor(ctx, directory, cell, query); err == nil {
		err = directory.ScanArchivedAlerts(ctx, cell, query.After, query.AlertFilter, visit)
	}
	// That cell has another cell map, so it is not the directory yet or any more. It says nothing of the alerts.
	if client.GetStatusCode(err) == http.StatusNotFound {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return err
}

// isRedirect reports whether a cell has never owned the cluster of an alert query, and so has no alert of it.
func isRedirect(err error) bool { return client.GetStatusCode(err) == http.StatusTemporaryRedirect }

func newErrorNotice(cell string, err error) api.FleetAlert {
	return api.FleetAlert{Cell: cell, Unavailable: api.ReasonCellUnreachable, Error: err.Error()}
}

// followCells has one follower for each cell, and replaces it when the cell's servers change or the cell is removed.
func (f *feed) followCells(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.view.watchUnlistedCells(ctx) })
	isFollowed := map[string]bool{}
	for ticks := time.Tick(cellMapInterval); ctx.Err() == nil; {
		for _, cell := range f.view.listAllCells() {
			if !isFollowed[cell.Name] {
				isFollowed[cell.Name] = true
				group.Go(func() error { return f.followUntilRemoved(ctx, cell.Name) })
			}
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (f *feed) followUntilRemoved(ctx context.Context, cell string) error {
	for !f.view.isRemoved(cell) {
		servers := f.view.ownership.ListServers(cell)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return f.reportOutages(ctx, cell) })
		group.Go(func() error { return f.followCell(ctx, cell) })
		group.Go(func() error {
			return cmp.Or(wait.PollUntilContextCancel(ctx, cellMapInterval, false, func(context.Context) (bool, error) {
				return f.view.isRemoved(cell) || !slices.Equal(servers, f.view.ownership.ListServers(cell)), nil
			}), errCellChanged)
		})
		if err := group.Wait(); !errors.Is(err, errCellChanged) {
			return err
		}
	}
	return wait.PollUntilContextCancel(ctx, availabilityInterval, true, func(ctx context.Context) (bool, error) {
		var emitErr error
		err := f.view.scanArchive(ctx, cell, f.buildCellQuery(cell), func(alert api.Alert) error {
			emitErr = f.emitLine(api.FleetAlert{Cell: cell, Alert: &alert})
			return emitErr
		})
		if err == nil || emitErr != nil {
			return true, emitErr
		}
		return !client.IsRetryable(err), f.emitLine(newErrorNotice(cell, err))
	})
}

// followCell turns a refusal, such as that of an expired cursor, into a notice, so that the other cells go on.
func (f *feed) followCell(ctx context.Context, cell string) error {
	for {
		cellClient, err := f.view.getClient(cell)
		if err == nil {
			err = cellClient.FollowAlertsAndPositions(ctx, f.buildCellQuery(cell), func(alert api.Alert) error {
				return f.emitLine(api.FleetAlert{Cell: cell, Alert: &alert})
			}, func(seq uint64, generation uint32) error { return f.emitPosition(cell, cellCursor{seq, generation}) })
		}
		if ctx.Err() != nil || client.GetStatusCode(err) == 0 {
			return err
		}
		retryInterval := refusalRetryInterval
		if isRedirect(err) {
			retryInterval = redirectRetryInterval
		} else if err := f.emitLine(newErrorNotice(cell, err)); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryInterval):
		}
	}
}

// reportOutages emits a notice whenever cell becomes unavailable, because FollowAlerts retries silently.
func (f *feed) reportOutages(ctx context.Context, cell string) error {
	var lastReason api.Reason
	for ticks := time.Tick(availabilityInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		status := f.view.fetchReport(ctx, cell).status
		if status.Reason != "" && status.Reason != lastReason && ctx.Err() == nil {
			if err := f.emitLine(api.FleetAlert{Cell: cell, Unavailable: status.Reason, Error: status.Error}); err != nil {
				return err
			}
		}
		lastReason = status.Reason
	}
}

// FindAlert asks every cell for the alert of an action, because alerts stay in the cell that raised them.
func (v *View) FindAlert(ctx context.Context, id string) (*api.Alert, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type lookup struct {
		alert api.Alert
		err   error
	}
	lookups := forEachCell(v.listAllCells(), func(cell string) (result lookup) {
		if v.isRemoved(cell) {
			result.alert, result.err = v.findArchivedAlert(ctx, cell, id)
			return result
		}
		var cellClient *client.Client
		if cellClient, result.err = v.getClient(cell); result.err != nil {
			return result
		}
		result.err = cellClient.Call(ctx, http.MethodGet, "/v1/alerts/"+url.PathEscape(id), nil, &result.alert)
		if result.err == nil {
			cancel()
		}
		return result
	})
	err := fmt.Errorf("%w: no cell has an alert for action %s", ErrNotFound, id)
	for _, result := range lookups {
		if result.err == nil {
			return &result.alert, nil
		}
		if code := client.GetStatusCode(result.err); code != http.StatusNotFound && code != http.StatusGone && !errors.Is(result.err, ErrNotFound) {
			err = fmt.Errorf("%w: a cell that could have the alert did not answer: %s", ErrUnavailable, result.err.Error())
		}
	}
	return nil, err
}

func (v *View) findArchivedAlert(ctx context.Context, cell, id string) (found api.Alert, err error) {
	cluster, _, _ := strings.Cut(id, ":")
	err = v.scanArchive(ctx, cell, api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: cluster}}, func(alert api.Alert) error {
		if alert.ID == id {
			found = alert
		}
		return nil
	})
	if err == nil && found.ID == "" {
		err = ErrNotFound
	}
	return found, err
}
