package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// cellStatusTimeout bounds how stale the other cells' answers get while one cell is silent.
const cellStatusTimeout = time.Second

// View reads from every cell of the cell map, this one included. It is safe for concurrent use.
type View struct {
	ownership      *Ownership
	getAuthorities func() *x509.CertPool

	mutex sync.Mutex
	// clients were created with authorities.
	clients     map[string]*client.Client
	authorities *x509.CertPool
	// lastClusters holds each cell's last reported clusters, to name them while it is unreachable.
	lastClusters map[string][]api.ClusterStatus
}

// NewView returns a view. getAuthorities returns the authorities of the other cells' certificates, or nil for
// the system's.
func NewView(ownership *Ownership, getAuthorities func() *x509.CertPool) *View {
	return &View{
		ownership:      ownership,
		getAuthorities: getAuthorities,
		clients:        map[string]*client.Client{},
		lastClusters:   map[string][]api.ClusterStatus{},
	}
}

func (v *View) listCells() []api.Cell { return v.ownership.Index().CellMap().Cells }

func (v *View) getClient(cellName string) (*client.Client, error) {
	cell, isKnown := v.ownership.Index().FindCell(cellName)
	if !isKnown {
		return nil, fmt.Errorf("%w: the cell map has no cell %q", ErrInvalid, cellName)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if authorities := v.getAuthorities(); authorities != v.authorities {
		v.authorities = authorities
		clear(v.clients)
	}
	if v.clients[cellName] == nil {
		created, err := client.New(client.Options{Servers: cell.Servers, TLS: &tls.Config{RootCAs: v.authorities}})
		if err != nil {
			return nil, err
		}
		v.clients[cellName] = created
	}
	return v.clients[cellName], nil
}

// forEachCell calls visit concurrently and returns its results in the order of the cell map.
func forEachCell[T any](v *View, visit func(cell string) T) []T {
	cells := v.listCells()
	results := make([]T, len(cells))
	var calls sync.WaitGroup
	for i, cell := range cells {
		calls.Go(func() { results[i] = visit(cell.Name) })
	}
	calls.Wait()
	return results
}

// cellReport is one cell's part of the fleet's status.
type cellReport struct {
	status   api.CellStatus
	clusters []api.ClusterStatus
}

// GetStatus asks every cell. A cell that does not answer is unchecked, and so are its last known clusters.
func (v *View) GetStatus(ctx context.Context) api.FleetStatus {
	fleet := api.FleetStatus{State: api.StateCurrent, Clusters: []api.FleetClusterStatus{}}
	for _, report := range forEachCell(v, func(cell string) cellReport { return v.fetchReport(ctx, cell) }) {
		fleet.Cells = append(fleet.Cells, report.status)
		if report.status.State != api.StateCurrent {
			fleet.State = api.StateUnchecked
		}
		for _, cluster := range report.clusters {
			fleet.Clusters = append(fleet.Clusters, api.FleetClusterStatus{Cell: report.status.Cell, ClusterStatus: cluster})
			if cluster.IsUnchecked() {
				fleet.State = api.StateUnchecked
			}
		}
	}
	slices.SortStableFunc(fleet.Clusters, func(a, b api.FleetClusterStatus) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return fleet
}

func (v *View) fetchStatus(ctx context.Context, cell string) (api.Status, error) {
	cellClient, err := v.getClient(cell)
	if err != nil {
		return api.Status{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	status, err := cellClient.Status(ctx)
	if err == nil && status.Cell != cell {
		return api.Status{}, fmt.Errorf("the cell map lists node %s of cell %q as a server of cell %s", status.Node, status.Cell, cell)
	}
	return status, err
}

func (v *View) fetchReport(ctx context.Context, cell string) cellReport {
	status, err := v.fetchStatus(ctx, cell)
	summary := api.CellStatus{Cell: cell, State: api.StateUnchecked, Node: status.Node}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case err != nil:
		summary.Reason, summary.Error = api.ReasonCellUnreachable, err.Error()
	case !status.Quorum:
		summary.Reason = api.ReasonNoQuorum
	case !status.Ready:
		summary.Reason = api.ReasonCatchingUp
	default:
		summary.State = api.StateCurrent
		v.lastClusters[cell] = status.Clusters
	}
	if len(status.Clusters) > 0 {
		return cellReport{summary, status.Clusters}
	}
	clusters := slices.Clone(v.lastClusters[cell])
	for i := range clusters {
		clusters[i].State, clusters[i].Reason = api.StateUnchecked, summary.Reason
		setUncheckedVersion(&clusters[i])
	}
	return cellReport{summary, clusters}
}
