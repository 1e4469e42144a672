package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

const (
	// downloadTimeout limits each read of a transfer, together with the work before the next.
	downloadTimeout = 30 * time.Second
	// directoryTimeout limits a call that takes a few commits, and that a later synchronization repeats.
	directoryTimeout = 5 * time.Second
	// loadRetryInterval is how long ListLoads leaves out a cell that has not answered.
	loadRetryInterval = 5 * time.Second
)

// Resource is a part of a cluster that the target of a move downloads.
type Resource string

// The resources.
const (
	ResourceHistory  Resource = "history"  // the verdicts that are final, before the fence
	ResourceVerdicts Resource = "verdicts" // the other verdicts, the lost windows and the source faults
	ResourceState    Resource = "state"    // the chains and the ledger
	ResourceLease    Resource = "lease"    // the holder and the cursor of its agents
	ResourceAlerts   Resource = "alerts"   // the copies of one cell's alerts, for that cell after a restore
	// ResourceRemovedCell is what a former directory has of the feed of the removed cell that ExportRequest.Cluster names.
	ResourceRemovedCell Resource = "removed-cell"
)

// ExportRequest selects a part of a cluster that leaves its cell at Generation.
type ExportRequest struct {
	Cluster    string
	Generation uint64
	Resource   Resource
	// Copied describes the verdicts that the target has already.
	Copied verdict.SealedEnds
	// RaisedIn is the cell of ResourceAlerts.
	RaisedIn string
}

// Cells calls the Mover of any node of a cell. A View does so over HTTP, with the node's own credentials.
type Cells interface {
	// CheckReady fails unless cell has a quorum.
	CheckReady(ctx context.Context, cell string) error
	DescribeCluster(ctx context.Context, cell, name string) (ClusterState, error)
	CopyHistory(ctx context.Context, name string, request HistoryRequest) error
	AcceptMove(ctx context.Context, cell, name string, move api.Move) error
	// Download passes consume what Mover.Export writes in cell.
	Download(ctx context.Context, cell string, request ExportRequest, consume func(context.Context, io.Reader) error) error
	HandOverIncidents(ctx context.Context, cell string, request incident.HandoverRequest) (incident.Handover, error)

	GetReport(ctx context.Context, cell string, known *Digest) (Report, error)
	// ProbeServers is GetReport for servers that the cell map does not list for cell.
	ProbeServers(ctx context.Context, cell string, servers []string) (Report, error)
	// ProbeInstances needs no credentials. Its result is zero for each of servers that is not ready.
	// It sends the token of this instance, if that has a grant, which stops an earlier one.
	ProbeInstances(ctx context.Context, servers []string) []InstanceDigests
	AnnounceServers(ctx context.Context, cell string, announcement Announcement) error
	SendUpdate(ctx context.Context, directory string, update Update) error
	// RequestSync calls SyncDirectory in each of cells, and ignores failures.
	RequestSync(ctx context.Context, cells []string)
	ChangeCell(ctx context.Context, directory, name string, change api.CellChange, expectedRevision uint64) error
	SetPin(ctx context.Context, directory string, pin api.Pin, expectedRevision uint64) error
	SetBalancing(ctx context.Context, directory string, balancing api.Balancing, expectedRevision uint64) error
	// MoveCluster calls Mover.MoveCluster in the cell source.
	MoveCluster(ctx context.Context, source string, request api.MoveRequest, expectedRevision uint64) error
	GetLoad(ctx context.Context, cell string) (Load, error)
	// ListLoads returns the loads of the cells that answer promptly.
	ListLoads(ctx context.Context) map[string]Load
	// ListSilences returns the silences of cell, including the ended ones.
	ListSilences(ctx context.Context, cell string) ([]api.Silence, error)
	// ScanAlerts passes visit the alerts of cell above the seq after.
	ScanAlerts(ctx context.Context, cell string, after uint64, visit func(api.Alert) error) error
	// ScanClusterAlerts passes visit the fleet's alerts of the cluster name. It fails unless every cell answers.
	ScanClusterAlerts(ctx context.Context, name string, visit func(cell string, alert api.Alert) error) error
}

// CheckReady implements Cells.
func (v *View) CheckReady(ctx context.Context, cell string) error {
	if status := v.fetchReport(ctx, cell).status; status.State != api.StateCurrent {
		return fmt.Errorf("%w: cell %s is not ready (%s) %s", ErrUnavailable, cell, status.Reason, status.Error)
	}
	return nil
}

// DescribeCluster implements Cells.
func (v *View) DescribeCluster(ctx context.Context, cell, name string) (ClusterState, error) {
	var state ClusterState
	err := v.callCell(ctx, cell, http.MethodGet, "/v1/moves/"+name, nil, &state)
	return state, err
}

// AcceptMove implements Cells.
func (v *View) AcceptMove(ctx context.Context, cell, name string, move api.Move) error {
	return v.callCell(ctx, cell, http.MethodPut, "/v1/moves/"+name, move, nil)
}

// CopyHistory implements Cells.
func (v *View) CopyHistory(ctx context.Context, name string, request HistoryRequest) error {
	return v.callCell(ctx, request.Move.To, http.MethodPut, "/v1/moves/"+name+"/history", request, nil)
}

// GetReport implements Cells.
func (v *View) GetReport(ctx context.Context, cell string, known *Digest) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	query := "?digest=" + known.String()
	if err = v.callCell(ctx, cell, http.MethodGet, "/v1/directory"+query, nil, &report); err != nil {
		err = &shortenedError{cause: err, omitted: query}
	}
	return report, err
}

// shortenedError is its cause without a long part of the text.
type shortenedError struct {
	cause   error
	omitted string
}

func (e *shortenedError) Error() string { return strings.ReplaceAll(e.cause.Error(), e.omitted, "") }

func (e *shortenedError) Unwrap() error { return e.cause }

// ProbeServers implements Cells.
func (v *View) ProbeServers(ctx context.Context, cell string, servers []string) (report Report, err error) {
	probe, err := v.newClient(servers)
	if err != nil {
		return report, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	defer probe.Close()
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	err = probe.Call(ctx, http.MethodGet, "/v1/directory", nil, &report)
	return report, wrapCellError(cell, err)
}

// SendUpdate implements Cells.
func (v *View) SendUpdate(ctx context.Context, directory string, update Update) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	return v.callHedged(ctx, directory, "/v1/directory", update)
}

// RequestSync implements Cells.
func (v *View) RequestSync(ctx context.Context, cells []string) {
	ctx, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	selected := slices.DeleteFunc(v.listCells(), func(cell api.Cell) bool { return !slices.Contains(cells, cell.Name) })
	forEachCell(selected, func(cell string) error { return v.callHedged(ctx, cell, "/v1/directory/sync", struct{}{}) })
}

func (v *View) callHedged(ctx context.Context, cell, path string, input any) error {
	cellClient, err := v.getClient(cell)
	if err != nil {
		return err
	}
	return wrapCellError(cell, cellClient.PostHedged(ctx, path, input))
}

// ChangeCell implements Cells.
func (v *View) ChangeCell(ctx context.Context, directory, name string, change api.CellChange, expectedRevision uint64) error {
	return v.callCell(ctx, directory, http.MethodPut, fmt.Sprintf("/v1/cells/%s?revision=%d", name, expectedRevision), change, nil)
}

// SetPin implements Cells.
func (v *View) SetPin(ctx context.Context, directory string, pin api.Pin, expectedRevision uint64) error {
	return v.callCell(ctx, directory, http.MethodPost, fmt.Sprint("/v1/pins?revision=", expectedRevision), pin, nil)
}

// SetBalancing implements Cells.
func (v *View) SetBalancing(ctx context.Context, directory string, balancing api.Balancing, expectedRevision uint64) error {
	return v.callCell(ctx, directory, http.MethodPut, fmt.Sprint("/v1/fleet/balancing?revision=", expectedRevision), balancing, nil)
}

// MoveCluster implements Cells. A move that has begun outlives automaticMoveTimeout, and its source finishes or cancels it.
func (v *View) MoveCluster(ctx context.Context, source string, request api.MoveRequest, expectedRevision uint64) error {
	const automaticMoveTimeout = time.Minute
	ctx, cancel := context.WithTimeout(ctx, automaticMoveTimeout)
	defer cancel()
	return v.callCell(ctx, source, http.MethodPost, fmt.Sprint("/v1/moves?revision=", expectedRevision), request, nil)
}

// GetLoad implements Cells.
func (v *View) GetLoad(ctx context.Context, cell string) (load Load, err error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	err = v.callCell(ctx, cell, http.MethodGet, "/v1/directory/load", nil, &load)
	return load, err
}

// ListLoads implements Cells. A paused cell delays one call in every loadRetryInterval.
func (v *View) ListLoads(ctx context.Context) map[string]Load {
	callContext, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	loads := map[string]Load{}
	forEachCell(v.listCells(), func(cell string) error {
		v.mutex.Lock()
		isSkipped := time.Since(v.loadTimeouts[cell]) < loadRetryInterval
		v.mutex.Unlock()
		if isSkipped {
			return nil
		}
		load, err := v.GetLoad(callContext, cell)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if err == nil {
			loads[cell] = load
		} else if callContext.Err() != nil && ctx.Err() == nil {
			v.loadTimeouts[cell] = time.Now()
		}
		return err
	})
	return loads
}

// ScanAlerts implements Cells.
func (v *View) ScanAlerts(ctx context.Context, cell string, after uint64, visit func(api.Alert) error) error {
	cellClient, err := v.getClient(cell)
	if err != nil {
		return err
	}
	// A restored cell would refuse after as a cursor, since its generation is unknown.
	return wrapCellError(cell, cellClient.ScanAlerts(ctx, api.AlertQuery{}, func(alert api.Alert) error {
		if alert.Seq <= after {
			return nil
		}
		return visit(alert)
	}))
}

// HandOverIncidents implements Cells.
func (v *View) HandOverIncidents(ctx context.Context, cell string, request incident.HandoverRequest) (incident.Handover, error) {
	var handover incident.Handover
	err := v.callCell(ctx, cell, http.MethodPost, "/v1/moves/"+request.Cluster+"/incidents", request, &handover)
	return handover, err
}

func (v *View) callCell(ctx context.Context, cell, method, path string, input, output any) error {
	cellClient, err := v.getClient(cell)
	if err != nil {
		return err
	}
	return wrapCellError(cell, cellClient.Call(ctx, method, path, input, output))
}

// Download implements Cells.
func (v *View) Download(ctx context.Context, cell string, request ExportRequest, consume func(context.Context, io.Reader) error) error {
	source, err := v.getClient(cell)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(downloadTimeout, cancel)
	defer timeout.Stop()
	parameters := url.Values{"generation": {fmt.Sprint(request.Generation)}}
	if len(request.Copied) > 0 {
		parameters.Set("copied", string(encodeJSON(request.Copied)))
	}
	if request.RaisedIn != "" {
		parameters.Set("raised_in", request.RaisedIn)
	}
	path := fmt.Sprintf("/v1/moves/%s/%s?%s", request.Cluster, request.Resource, parameters.Encode())
	if request.Resource == ResourceRemovedCell {
		path = "/v1/directory/removed-cells/" + request.Cluster
	}
	body, err := source.Download(ctx, "", path)
	if err != nil {
		return wrapCellError(cell, err)
	}
	defer body.Close()
	return consume(ctx, &downloadReader{body: body, cell: cell, timeout: timeout})
}

// downloadReader restarts timeout at each read, and attributes errors to cell.
type downloadReader struct {
	body    io.Reader
	cell    string
	timeout *time.Timer
}

func (r *downloadReader) Read(buffer []byte) (int, error) {
	r.timeout.Reset(downloadTimeout)
	count, err := r.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: read from cell %s: %w", ErrUnavailable, r.cell, err)
	}
	return count, err
}

func wrapCellError(cell string, err error) error {
	switch {
	case err == nil:
		return nil
	case client.IsRetryable(err):
		return fmt.Errorf("%w: cell %s: %w", ErrUnavailable, cell, err)
	default:
		return fmt.Errorf("cell %s: %w", cell, err)
	}
}
