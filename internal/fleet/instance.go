package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"

	"github.com/sourcegraph/conc/iter"

	"github.com/to-harbor/plimsoll/api"
)

const trialWarning = "the cell was restored with --trial, so it sends no notification and joins no fleet"

var errTrial = fmt.Errorf("%w: %s; start it without --cell-map and --cell to send it actions", ErrUnavailable, trialWarning)

// InstanceDigests identifies an instance of a cell to a caller without credentials. It is zero outside a fleet.
type InstanceDigests struct {
	Instance string `json:"instance,omitempty"`
	// ConfirmedCell is the digest of the cell's name, while the instance may acknowledge actions.
	ConfirmedCell string `json:"confirmed_cell,omitempty"`
}

// ReadCellName returns the name under which the cell of a snapshot of Ownership has served, or "".
func ReadCellName(encoded []byte) (string, error) {
	ownership := NewOwnership("", api.CellMap{})
	err := ownership.Restore(encoded)
	return ownership.applied.Confirmation.Cell, err
}

func (o *Ownership) isTrial() bool {
	node := o.node.Load()
	return node != nil && (*node).IsTrial()
}

// GetInstanceDigests returns those of this instance.
func (o *Ownership) GetInstanceDigests() (digests InstanceDigests) {
	if o.cell == "" {
		return digests
	}
	digests.Instance = hashJSON(o.getIdentity())
	if o.isConfirmed(o.current.Load()) {
		digests.ConfirmedCell = hashJSON(o.cell)
	}
	return digests
}

func hashJSON(value any) string {
	digest := sha256.Sum256(encodeJSON(value))
	return hex.EncodeToString(digest[:8])
}

// checkOriginalStopped fails while a confirmed instance of this restored cell answers at one of servers.
func (m *Mover) checkOriginalStopped(ctx context.Context, servers []string) error {
	if len(servers) == 0 {
		return nil
	}
	own := m.ownership.getIdentity()
	for index, digests := range m.cells.ProbeInstances(ctx, servers) {
		if digests.Instance != hashJSON(own) && digests.ConfirmedCell == hashJSON(own.Cell) {
			return fmt.Errorf("%w: another instance of cell %s still serves at %s; stop its nodes first", ErrConflict, own.Cell, servers[index])
		}
	}
	return nil
}

// ProbeInstances implements Cells.
func (v *View) ProbeInstances(ctx context.Context, servers []string) []InstanceDigests {
	ctx, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	return iter.Mapper[string, InstanceDigests]{MaxGoroutines: len(servers)}.Map(servers, func(server *string) (digests InstanceDigests) {
		if probe, err := v.newClient([]string{*server}); err == nil {
			defer probe.Close()
			probe.RecordGrant(v.ownership.GetGrantToken())
			_ = probe.Call(ctx, http.MethodGet, "/readyz", nil, &digests) // A failure leaves digests zero.
		}
		return digests
	})
}
