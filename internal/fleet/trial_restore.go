package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/sourcegraph/conc/iter"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// InstanceDigests identifies an instance of a cell to a caller without credentials. It is zero outside a fleet.
type InstanceDigests struct {
	Instance string `json:"instance,omitempty"`
	// ConfirmedCell is the digest of the cell's name, while the instance may acknowledge actions.
	ConfirmedCell string `json:"confirmed_cell,omitempty"`
}

// trialEvidence holds what the synchronizations since the last successful one have shown.
type trialEvidence struct {
	// isCollected is stored after the other fields.
	isCollected atomic.Bool
	// hasOtherInstance is set if the directory has refused this instance, or a confirmed one has answered at the cell's servers.
	hasOtherInstance atomic.Bool
	// wasOtherRegistered is set once this node, as a follower, has found another instance in the directory.
	wasOtherRegistered atomic.Bool
	// wasAccessDenied indicates a trial on an unlisted host, unless isAtListedServers is set.
	wasAccessDenied, isAtListedServers atomic.Bool
}

// MayBeTrialRestore reports that this instance was restored, and that the cell may still run elsewhere, or that this node
// has yet to ask. If neither the directory nor another instance answers, it counts as the real cell.
func (o *Ownership) MayBeTrialRestore() bool {
	e := &o.trialEvidence
	isUnlisted := e.wasAccessDenied.Load() && !e.isAtListedServers.Load()
	return o.isUnconfirmedRestore() && (!e.isCollected.Load() || e.hasOtherInstance.Load() || isUnlisted)
}

func (o *Ownership) isUnconfirmedRestore() bool {
	confirmed, node := o.current.Load().Confirmation.Instance, o.node.Load()
	switch {
	case o.cell == "":
		return false
	case confirmed == 0: // The backup can be from before the cell joined the fleet.
		return node == nil || (*node).HasLostData()
	default:
		return confirmed != o.getIdentity().Instance
	}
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

// recordSyncError takes and returns the result of SyncDirectory.
func (m *Mover) recordSyncError(ctx context.Context, err error) error {
	e := &m.ownership.trialEvidence
	m.ownership.isAccessDenied.Store(isAccessDenied(err))
	if err != nil && m.ownership.isRegistered(m.getState()) {
		m.ownership.reloadDirectoryServers()
	}
	if err == nil {
		e.hasOtherInstance.Store(false)
		e.wasAccessDenied.Store(false)
		e.isCollected.Store(true)
	} else if m.ownership.isUnconfirmedRestore() && m.ownership.getIdentity().Instance != 0 {
		m.collectTrialEvidence(ctx, err)
	}
	return err
}

// collectTrialEvidence probes each server that the backup, the file or the directory lists for this cell.
// syncErr is nil in a follower, which does not try to register.
func (m *Mover) collectTrialEvidence(ctx context.Context, syncErr error) {
	s, own, e := m.getState(), m.ownership.getIdentity(), &m.ownership.trialEvidence
	reportContext, cancel := context.WithTimeout(ctx, cellStatusTimeout)
	defer cancel()
	report, reportErr := m.fetchReport(reportContext, m.getDirectory(), s.getDigest())
	var servers []string
	for _, layout := range []*api.CellMap{&s.CellMap, &m.ownership.seed, &report.CellMap} {
		if index := findCellIndex(layout, own.Cell); index >= 0 {
			servers = append(servers, layout.Cells[index].Servers...)
		}
	}
	slices.Sort(servers)
	for _, digests := range m.cells.ProbeInstances(ctx, slices.Compact(servers)) {
		switch {
		case digests.Instance == hashJSON(own):
			e.isAtListedServers.Store(true)
		case digests.ConfirmedCell == hashJSON(own.Cell):
			e.hasOtherInstance.Store(true)
		}
	}
	isOtherRegistered := report.Instances[own.Cell] != 0 && report.Instances[own.Cell] != own.Instance
	// A restored directory has only the instances of its backup, and refuses none.
	mayRefuse := report.IsRegistered || s.Confirmation.Instance == 0
	switch isConflict := errors.Is(syncErr, ErrConflict) || client.GetStatusCode(syncErr) == http.StatusConflict; {
	case syncErr == nil && (isOtherRegistered && mayRefuse && report.identity != own || e.wasOtherRegistered.Load()):
		e.wasOtherRegistered.Store(true)
		e.isCollected.Store(false)
		return // Only a registration shows whether this instance replaces that one.
	case syncErr == nil && s.Confirmation.Instance != 0 && !e.isAtListedServers.Load():
		return // The directory may have refused the leader earlier.
	case isAccessDenied(cmp.Or(syncErr, reportErr)):
		e.wasAccessDenied.Store(true)
	case !isConflict:
	case s.Confirmation.Instance != 0 || isOtherRegistered:
		e.hasOtherInstance.Store(true)
	case reportErr != nil:
		return // A cell that awaits 'cells add' gets a conflict too, and only report tells the two apart.
	}
	e.isCollected.Store(true)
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
			_ = probe.Call(ctx, http.MethodGet, "/readyz", nil, &digests) // A failure leaves digests zero.
		}
		return digests
	})
}
