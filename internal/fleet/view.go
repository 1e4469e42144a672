package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// cellStatusTimeout bounds how stale the other cells' answers get while one cell is silent.
const cellStatusTimeout = time.Second

// Credentials are those of a node in its calls to other cells. A token that client.WithToken put in the context of a call
// takes precedence.
type Credentials struct {
	// GetAuthorities returns the authorities of the other cells' certificates. nil selects the system's.
	GetAuthorities func() *x509.CertPool
	// GetCertificate returns the node's certificate. It is nil without TLS.
	GetCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// Token is an admin token, for cells that cannot verify the certificate.
	Token string
	// RefreshToken reads Token again after a cell has refused it. It can be nil.
	RefreshToken func() (string, error)
}

// View reads from every cell of the cell map, this one included. It is safe for concurrent use.
type View struct {
	ownership   *Ownership
	credentials Credentials
	// unlistedCell is the last cell that findUnlistedCell has found, or nil.
	unlistedCell atomic.Pointer[string]

	mutex   sync.Mutex
	clients map[string]cachedClient
	// lastClusters holds each cell's last reported clusters, to name them while it is unreachable.
	lastClusters map[string][]api.ClusterStatus
	// lastMoves holds the directory's records from before each of those reports.
	lastMoves map[string]map[string]api.Move
	// loadTimeouts holds the last time at which each cell did not answer ListLoads in time.
	loadTimeouts map[string]time.Time
}

type cachedClient struct {
	*client.Client
	servers []string
	// certificate is the result of getLeafCertificate from before the client's first connection.
	certificate []byte
}

// NewView returns a view.
func NewView(ownership *Ownership, credentials Credentials) *View {
	return &View{
		ownership:    ownership,
		credentials:  credentials,
		clients:      map[string]cachedClient{},
		lastClusters: map[string][]api.ClusterStatus{},
		lastMoves:    map[string]map[string]api.Move{},
		loadTimeouts: map[string]time.Time{},
	}
}

// listCells leaves out the removed cells.
func (v *View) listCells() []api.Cell {
	return slices.DeleteFunc(slices.Clone(v.listAllCells()), func(cell api.Cell) bool { return cell.State == api.CellRemoved })
}

func (v *View) listAllCells() []api.Cell { return v.ownership.Index().CellMap().Cells }

func (v *View) isRemoved(cell string) bool {
	listed, _ := v.ownership.Index().FindCell(cell)
	return listed.State == api.CellRemoved
}

func (v *View) getClient(cell string) (*client.Client, error) {
	servers := v.ownership.ListServers(cell)
	if len(servers) == 0 {
		return nil, fmt.Errorf("%w: the cell map has no cell %q", ErrInvalid, cell)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// A connection keeps the certificate of its handshake, which the other cell verifies again at each request.
	if cached, certificate := v.clients[cell], v.getLeafCertificate(); !slices.Equal(cached.servers, servers) || !slices.Equal(cached.certificate, certificate) {
		created, err := v.newClient(servers)
		if err != nil {
			return nil, err
		}
		v.clients[cell] = cachedClient{created, servers, certificate}
	}
	return v.clients[cell].Client, nil
}

// getLeafCertificate returns the DER encoding of the node's current certificate, or nil if it has none.
func (v *View) getLeafCertificate() []byte {
	if v.credentials.GetCertificate == nil {
		return nil
	}
	chain, err := v.credentials.GetCertificate(&tls.CertificateRequestInfo{})
	if err != nil || len(chain.Certificate) == 0 {
		return nil
	}
	return chain.Certificate[0]
}

func (v *View) newClient(servers []string) (*client.Client, error) {
	allowed := slices.DeleteFunc(slices.Clone(servers), func(server string) bool {
		return v.credentials.GetCertificate != nil && strings.HasPrefix(strings.ToLower(server), "http://")
	})
	if len(allowed) == 0 {
		return nil, fmt.Errorf("%w: the cell map lists %s, but a node with TLS sends no token in plain text: expected https", ErrInvalid, servers)
	}
	return client.New(client.Options{
		Servers: allowed, Token: v.credentials.Token, RefreshToken: v.credentials.RefreshToken,
		TLS: &tls.Config{GetClientCertificate: v.credentials.GetCertificate}, GetAuthorities: v.credentials.GetAuthorities,
	})
}

// forEachCell calls visit concurrently and returns its results in the order of cells.
func forEachCell[T any](cells []api.Cell, visit func(cell string) T) []T {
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
	// hasAllClusters is as in api.Status.
	hasAllClusters bool
	lagsDirectory  bool
}

// GetStatus asks every cell. A cell that does not answer is unchecked, and so are its last known clusters.
func (v *View) GetStatus(ctx context.Context) api.FleetStatus {
	fleet := v.collectStatus(ctx)
	// A moving cluster is in no report if its target answers before the move and its source after it. The target's next report has it.
	if first := fleet; first.State == api.StateCurrent {
		fleet = v.collectStatus(ctx)
		isListed := map[string]bool{}
		for _, cluster := range fleet.Clusters {
			isListed[cluster.Cluster] = true
		}
		for _, cluster := range first.Clusters {
			if !isListed[cluster.Cluster] {
				fleet.Clusters = append(fleet.Clusters, cluster)
			}
		}
	}
	fleet.Clusters = removeMovedEntries(fleet.Clusters)
	slices.SortStableFunc(fleet.Clusters, func(a, b api.FleetClusterStatus) int { return cmp.Compare(a.Cluster, b.Cluster) })
	return fleet
}

// removeMovedEntries lists a cluster once if its source has answered during its move, and its target after it.
func removeMovedEntries(clusters []api.FleetClusterStatus) []api.FleetClusterStatus {
	counts := map[string]int{}
	for _, cluster := range clusters {
		counts[cluster.Cluster]++
	}
	return slices.DeleteFunc(clusters, func(cluster api.FleetClusterStatus) bool {
		isMoved := cluster.Reason == api.ReasonMoving && counts[cluster.Cluster] > 1
		if isMoved {
			counts[cluster.Cluster]--
		}
		return isMoved
	})
}

func (v *View) collectStatus(ctx context.Context) api.FleetStatus {
	fleet := api.FleetStatus{State: api.StateCurrent, Clusters: []api.FleetClusterStatus{}}
	reports := forEachCell(v.listCells(), func(cell string) cellReport { return v.fetchReport(ctx, cell) })
	// A directory that is down changes nothing, so no cell lags behind it.
	isDirectoryCurrent := slices.ContainsFunc(reports, func(report cellReport) bool {
		return report.status.Cell == v.ownership.Index().CellMap().Directory && report.status.State == api.StateCurrent
	})
	for _, report := range reports {
		if report.status.State == api.StateCurrent && report.lagsDirectory && isDirectoryCurrent {
			report.status.State, report.status.Reason = api.StateUnchecked, api.ReasonDirectoryUnreachable
		}
		if report.status.State == api.StateCurrent && !report.hasAllClusters {
			report.status.State, report.status.Reason = api.StateUnchecked, api.ReasonBehind
		}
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
	return fleet
}

// IsCellCurrent reports whether any node of this cell is ready and accepts actions.
func (v *View) IsCellCurrent(ctx context.Context) bool {
	return v.fetchReport(ctx, v.ownership.cell).status.State == api.StateCurrent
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
	moves := v.ownership.Index().CellMap().Moves
	status, err := v.fetchStatus(ctx, cell)
	summary := api.CellStatus{Cell: cell, State: api.StateUnchecked, Node: status.Node, Warnings: status.Warnings}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case err != nil:
		summary.Reason, summary.Error = api.ReasonCellUnreachable, err.Error()
	case !status.Quorum:
		summary.Reason = api.ReasonNoQuorum
	case !status.Ready:
		summary.Reason = api.ReasonCatchingUp
	case status.Replaced:
		summary.Reason = api.ReasonReplaced
	case status.AwaitsDirectory:
		summary.Reason = api.ReasonAwaitingDirectory
	default:
		summary.State = api.StateCurrent
		if hasPartialStatus(ctx) {
			return cellReport{summary, status.Clusters, status.HasAllClusters(), status.LagsDirectory}
		}
		v.lastClusters[cell], v.lastMoves[cell] = status.Clusters, moves
	}
	// A node that is not ready may list only some of its clusters.
	isListed := map[string]bool{}
	for _, cluster := range status.Clusters {
		isListed[cluster.Cluster] = true
	}
	clusters := slices.DeleteFunc(slices.Clone(v.lastClusters[cell]), func(cluster api.ClusterStatus) bool {
		return isListed[cluster.Cluster] || v.ownership.Index().FindRoute(cluster.Cluster).Cell != cell
	})
	if summary.State != api.StateCurrent {
		clusters = append(clusters, v.listUnreportedClusters(cell, slices.Concat(status.Clusters, clusters))...)
	}
	for i := range clusters {
		markUnchecked(&clusters[i], summary.Reason)
	}
	return cellReport{summary, slices.Concat(status.Clusters, clusters), status.HasAllClusters(), status.LagsDirectory}
}

// listUnreportedClusters returns the clusters that have moved to cell since its last report, and of which known has no epoch.
// The directory learns of no deletion, so an older record says nothing. The caller holds v.mutex.
func (v *View) listUnreportedClusters(cell string, known []api.ClusterStatus) (clusters []api.ClusterStatus) {
	index, isKnown := v.ownership.Index(), map[string]bool{}
	for _, cluster := range known {
		name, _ := action.SplitEpoch(cluster.Cluster)
		isKnown[name] = true
	}
	for name, move := range index.CellMap().Moves {
		hasArrived := move.Generation > 0 && move.From != cell && move.To == cell && move.Done && !move.Deleted
		if hasArrived && !isKnown[name] && move != v.lastMoves[cell][name] {
			clusters = append(clusters, api.ClusterStatus{Cluster: name})
		}
	}
	return clusters
}
