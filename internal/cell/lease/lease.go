// Package lease holds the replicated api.Lease of each cluster.
package lease

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	// MachineName is the key of a Table in node.Options.StateMachines.
	MachineName = "leases"
	// MaxClusters bounds the number of leases.
	MaxClusters   = 16384
	formatVersion = 1
)

// ErrFull reports that a new cluster cannot get a lease.
var ErrFull = fmt.Errorf("the cell already stores the leases of %d clusters", MaxClusters)

// document is the encoding of a snapshot, and of a command, whose Leases holds one request or several renewals.
type document struct {
	Version int                  `json:"version"`
	Leases  map[string]api.Lease `json:"leases"`
	// DeletedEpochs is apart from Leases, so that a deleted cluster does not count against MaxClusters.
	DeletedEpochs map[string]int `json:"deleted_epochs,omitempty"`
	// MoveGenerations has the last move that brought each cluster here. It makes a command an import.
	MoveGenerations map[string]uint64 `json:"move_generations,omitempty"`
}

// Proposer commits a command of a state machine and returns once the local node has applied it.
type Proposer interface {
	Propose(ctx context.Context, machineName string, payload []byte) error
}

// Table is a state machine of a node. It is safe for concurrent use.
type Table struct {
	renewals renewalQueue

	mutex           sync.Mutex
	leases          map[string]api.Lease
	deletedEpochs   map[string]int
	moveGenerations map[string]uint64
}

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{
		renewals: renewalQueue{slots: make(chan struct{}, maxOpenBatches)},
		leases:   map[string]api.Lease{}, deletedEpochs: map[string]int{}, moveGenerations: map[string]uint64{},
	}
}

// SwapLease commits request through proposer and returns the lease of cluster after it.
func (t *Table) SwapLease(ctx context.Context, proposer Proposer, cluster string, request api.Lease) (api.Lease, error) {
	request.DeletedEpoch = 0
	var err error
	if request.Generation > 0 {
		err = t.renewals.commit(ctx, proposer, cluster, request)
	} else {
		err = proposer.Propose(ctx, MachineName, document{Leases: map[string]api.Lease{cluster: request}}.encode())
	}
	if err != nil {
		return api.Lease{}, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.canStore(cluster) {
		return api.Lease{}, ErrFull
	}
	return t.describeLease(cluster), nil
}

// GetLease returns the lease of cluster, as far as the local node has applied the commands.
func (t *Table) GetLease(cluster string) api.Lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.describeLease(cluster)
}

// describeLease needs the mutex.
func (t *Table) describeLease(cluster string) api.Lease {
	stored := t.leases[cluster]
	stored.DeletedEpoch = t.deletedEpochs[cluster]
	return stored
}

// GetHolder returns the Holder of GetLease.
func (t *Table) GetHolder(cluster string) string { return t.GetLease(cluster).Holder }

// AnnotateStatus adds the note of each lease to its cluster's epochs that are not retired.
func (t *Table) AnnotateStatus(status *api.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range status.Clusters {
		if annotated := &status.Clusters[index]; !annotated.Retired {
			name, _ := action.SplitEpoch(annotated.Cluster)
			annotated.SourceNote = t.leases[name].Note
		}
	}
}

// ApplyCommand implements node.StateMachine. A request of another generation has no effect.
func (t *Table) ApplyCommand(payload []byte, _ time.Time) error {
	command, err := decodeDocument(payload)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for cluster, request := range command.Leases {
		if moveGeneration, isImport := command.MoveGenerations[cluster]; isImport {
			t.applyImport(cluster, moveGeneration, request)
		} else if t.canStore(cluster) && request.Generation == t.leases[cluster].Generation {
			request.Generation++
			t.leases[cluster] = request
		}
	}
	for name, epoch := range command.DeletedEpochs {
		t.deletedEpochs[name] = max(t.deletedEpochs[name], epoch)
	}
	return err
}

func (t *Table) canStore(cluster string) bool {
	_, isStored := t.leases[cluster]
	return isStored || len(t.leases) < MaxClusters
}

// ApplyResult implements pipeline.Observer. A deleted cluster loses its lease, so that another agent can take the name.
// One that has moved has its lease in another cell.
func (t *Table) ApplyResult(result *cluster.Result, _ time.Time) {
	change := result.Outcome.Lifecycle
	if change == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change.Kind == cluster.Delete || change.Kind == cluster.Drop {
		delete(t.leases, result.Name)
	}
	// A cluster's own value falls when a forced recovery loses its deletion.
	if deleted := result.Outcome.State.DeletedEpoch; change.Kind == cluster.Adopt || deleted >= t.deletedEpochs[result.Name] {
		t.deletedEpochs[result.Name] = deleted
	}
}

// GetDeletedEpoch returns the highest epoch number of the cluster name whose deletion is published, or 0.
func (t *Table) GetDeletedEpoch(name string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.deletedEpochs[name]
}

// RaiseDeletedEpoch makes the cell refuse the epochs of the cluster name up to epoch, whose deletion its action log can lack.
func (t *Table) RaiseDeletedEpoch(ctx context.Context, proposer Proposer, name string, epoch int) error {
	if epoch <= t.GetDeletedEpoch(name) {
		return nil
	}
	return proposer.Propose(ctx, MachineName, document{DeletedEpochs: map[string]int{name: epoch}}.encode())
}

// ApplyConfig implements pipeline.Observer. The configuration does not affect leases.
func (*Table) ApplyConfig(*config.Config, time.Time) {}

// ApplyDispute implements pipeline.Observer. A dispute does not affect leases.
func (*Table) ApplyDispute(string, api.VersionRange, time.Time) {}

// Freeze implements node.StateMachine.
func (t *Table) Freeze() (encode func() []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return document{Leases: maps.Clone(t.leases), DeletedEpochs: maps.Clone(t.deletedEpochs), MoveGenerations: maps.Clone(t.moveGenerations)}.encode
}

// Restore implements node.StateMachine. An empty snapshot is an empty table.
func (t *Table) Restore(snapshot []byte) error {
	restored, err := decodeDocument(snapshot)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases = restored.Leases
	t.deletedEpochs = restored.DeletedEpochs
	t.moveGenerations = restored.MoveGenerations
	return nil
}

func (d document) encode() []byte {
	d.Version = formatVersion
	encoded, _ := json.Marshal(d) // Strings and integers always encode.
	return encoded
}

func decodeDocument(encoded []byte) (document, error) {
	decoded := document{Leases: map[string]api.Lease{}, DeletedEpochs: map[string]int{}, MoveGenerations: map[string]uint64{}}
	if len(encoded) == 0 {
		return decoded, nil
	}
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return document{}, fmt.Errorf("decode leases: %w", err)
	}
	if decoded.Version != formatVersion {
		return document{}, codec.NewVersionError("leases", decoded.Version, formatVersion)
	}
	return decoded, nil
}
