package lease

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/api"
)

// maxExportBytes exceeds a lease whose fields are escaped in full.
const maxExportBytes = 16 * api.MaxLeaseCursorBytes

// Export writes the lease of a cluster that leaves this cell. Its holder can then go on in the next cell, without a
// snapshot and the lost window before it.
func (t *Table) Export(cluster string, output io.Writer) error {
	t.mutex.Lock()
	exported := t.leases[cluster]
	t.mutex.Unlock()
	return json.NewEncoder(output).Encode(exported)
}

// Import replaces the lease of cluster by the result of Export in input, once for each rising moveGeneration.
func Import(ctx context.Context, proposer Proposer, cluster string, moveGeneration uint64, input io.Reader) error {
	var imported api.Lease
	if err := json.NewDecoder(io.LimitReader(input, maxExportBytes)).Decode(&imported); err != nil {
		return fmt.Errorf("decode the lease of cluster %s: %w", cluster, err)
	}
	command := document{Leases: map[string]api.Lease{cluster: imported}, MoveGenerations: map[string]uint64{cluster: moveGeneration}}
	return proposer.Propose(ctx, MachineName, command.encode())
}

// applyImport needs the mutex. A full table imports no lease, so its holder gets ErrFull as for a new cluster.
func (t *Table) applyImport(cluster string, moveGeneration uint64, imported api.Lease) {
	if moveGeneration <= t.moveGenerations[cluster] {
		return
	}
	t.moveGenerations[cluster] = moveGeneration
	delete(t.leases, cluster)
	if imported.Generation > 0 && t.canStore(cluster) {
		t.leases[cluster] = imported
	}
}
