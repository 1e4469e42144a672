package fleet

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

// formatVersion is that of a command and of a snapshot. A snapshot of version 1, which a migration writes, has only moves.
const formatVersion = 2

// state is a cell's replicated copy of the directory, and what only that cell knows. See docs/internals/formats/moves.md.
// Its maps and slices are replaced, never modified.
//
// Invariants:
//   - Only the directory creates a cluster's assignment, and only its owner creates a later record. Each does so by
//     compare-and-set, so two copies never hold different records of one generation.
//   - The directory has a move before its target prepares it, and has an assignment or a decision before the new owner
//     acknowledges an action. So a restored cell learns from the directory alone what it no longer owns.
type state struct {
	Version int `json:"version"`
	// ChangeCount counts the applied commands and lifecycle results.
	ChangeCount uint64 `json:"change_count,omitempty"`
	api.CellMap
	Config      sharedConfig `json:"config,omitzero"`
	Attachments attachments  `json:"attachments,omitempty"`
	// Instances holds the cell ID under which each other cell may publish. Only the directory has it.
	Instances map[string]uint64 `json:"instances,omitempty"`

	// RestoredServers is set only in a restored directory, from its first edit until it is complete.
	RestoredServers *restoredServers `json:"restored_servers,omitempty"`

	// SeedSuccessor replaces the directory of the file until the cell has a layout.
	SeedSuccessor *seedSuccessor `json:"seed_successor,omitempty"`

	Authority membership.Authority `json:"authority,omitzero"`
	// FormerServers lists where the instances that this one has replaced may start again.
	FormerServers []string `json:"former_servers,omitempty"`
	// Unpublished holds the clusters whose record of a recreation the directory may lack.
	Unpublished map[string]bool `json:"unpublished,omitempty"`

	Confirmation confirmation `json:"confirmation,omitzero"`
	ConfigChange configChange `json:"config_change,omitzero"`
	// Local holds the published ownership of each cluster whose action log has had a lifecycle entry.
	Local map[string]cluster.Ownership `json:"local,omitempty"`
}

// sharedConfig is the configuration of all cells. Revision is 0 while each cell has its own.
type sharedConfig struct {
	Revision uint64          `json:"revision"`
	Document json.RawMessage `json:"document"`
}

// configChange makes a cell take exactly one revision of its own for a revision of sharedConfig, even if the documents are equal.
type configChange struct {
	SharedRevision   uint64 `json:"shared_revision"`
	ReplacedRevision uint64 `json:"replaced_revision"`
}

// confirmation lets one instance of a cell acknowledge actions. A restore, or a start with empty disks, makes another.
type confirmation struct {
	Cell     string `json:"cell"`
	Instance uint64 `json:"instance"`
	// DataLossID is that of the cell at the confirmation. After a further loss, its copy may lack what other cells rely on.
	DataLossID uint64 `json:"data_loss_id,omitempty"`
	// Unknown has the records of the clusters that the cell owned or was receiving then, without the matching lifecycle entry, and those
	// of all undecided moves to it. It may lack them.
	Unknown map[string]api.Move `json:"unknown,omitempty"`
	// IsRegistered is false in a cell that had clusters before the directory existed, until it has reached that.
	IsRegistered bool `json:"is_registered,omitempty"`
	// IsSuccessor is set, and IsRegistered is not, while the cell rebuilds the directory that it has taken over.
	IsSuccessor bool `json:"is_successor,omitempty"`
	// MayLackAlerts is set until the cell has recovered its alerts of the clusters that had moved by then.
	MayLackAlerts bool `json:"may_lack_alerts,omitempty"`
}

// recoveredInstance selects the confirmation whose MayLackAlerts a command clears.
type recoveredInstance struct {
	Instance   uint64 `json:"instance"`
	DataLossID uint64 `json:"data_loss_id,omitempty"`
}

// identity is one instance of a cell.
type identity struct {
	Cell     string `json:"cell"`
	Instance uint64 `json:"instance"`
}

// command changes a state. A repeated or late one has no effect, unless it has a Confirmation, which the next
// synchronization corrects.
type command struct {
	Version int `json:"version"`
	// Sender is the cell that publishes Moves to the directory.
	Sender *identity `json:"sender,omitempty"`
	// Layout replaces one of a lower revision. Its Moves are ignored. IsEdit marks the directory's own change.
	Layout *api.CellMap `json:"layout,omitempty"`
	IsEdit bool         `json:"is_edit,omitempty"`
	Config sharedConfig `json:"config,omitzero"`
	// ReplacedRevision, unless it is 0, is the only one that Layout replaces. RestoredServers takes effect with Layout.
	ReplacedRevision uint64           `json:"replaced_revision,omitempty"`
	RestoredServers  *restoredServers `json:"restored_servers,omitempty"`
	// SeedSuccessor replaces one of a lower revision, unless the cell has a layout.
	SeedSuccessor *seedSuccessor `json:"seed_successor,omitempty"`
	// Each of Moves replaces an older record, but only the one in Expected if that has its name.
	Moves    map[string]api.Move `json:"moves,omitempty"`
	Expected map[string]api.Move `json:"expected,omitempty"`
	// Each of Attachments replaces a later one.
	Attachments attachments `json:"attachments,omitempty"`
	// Each of Instances replaces the one in ExpectedInstances.
	Instances         map[string]uint64 `json:"instances,omitempty"`
	ExpectedInstances map[string]uint64 `json:"expected_instances,omitempty"`

	ConfigChange configChange                 `json:"config_change,omitzero"`
	Confirmation *confirmation                `json:"confirmation,omitempty"`
	Local        map[string]cluster.Ownership `json:"local,omitempty"`

	// UnknownSource, unless it is empty, replaces the Unknown of Confirmation, whose size has no bound that a command could hold.
	UnknownSource unknownSource `json:"unknown_source,omitempty"`

	RecoveredInstance recoveredInstance `json:"recovered_instance,omitzero"`

	Authority *membership.Change `json:"authority,omitempty"`
	// FormerServers are added with Layout. Each of Unpublished sets or clears its entry.
	FormerServers []string        `json:"former_servers,omitempty"`
	Unpublished   map[string]bool `json:"unpublished,omitempty"`
}

// applyCommand returns an error, without any change, if the directory refuses c.
func (s *state) applyCommand(c *command) error {
	if err := s.checkCommand(c); err != nil {
		return err
	}
	s.ChangeCount++
	if c.Layout != nil && c.Layout.Revision > s.Revision && (c.ReplacedRevision == 0 || c.ReplacedRevision == s.Revision) {
		moves := s.Moves
		if len(c.Layout.FormerDirectories) > 0 && c.Layout.Directory != s.Directory && c.Layout.Directory == s.Confirmation.Cell {
			s.Confirmation.IsRegistered, s.Confirmation.IsSuccessor = false, true
		}
		s.CellMap = *c.Layout
		s.Moves = moves
		s.RestoredServers, s.SeedSuccessor = c.RestoredServers, nil
		s.FormerServers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.FormerServers, c.FormerServers))))
	}
	if c.SeedSuccessor != nil && s.Revision == 0 && (s.SeedSuccessor == nil || s.SeedSuccessor.Revision < c.SeedSuccessor.Revision) {
		s.SeedSuccessor = c.SeedSuccessor
	}
	if c.Authority != nil {
		s.Authority = s.Authority.ApplyChange(*c.Authority)
	}
	if len(c.Unpublished) > 0 {
		s.Unpublished = mergeEntries(s.Unpublished, c.Unpublished, func(string, bool, bool) bool { return true })
		maps.DeleteFunc(s.Unpublished, func(_ string, isUnpublished bool) bool { return !isUnpublished })
	}
	if c.Config.Revision > s.Config.Revision {
		s.Config = c.Config
	}
	if c.ConfigChange.SharedRevision > s.ConfigChange.SharedRevision {
		s.ConfigChange = c.ConfigChange
	}
	s.Moves = mergeEntries(s.Moves, c.Moves, func(name string, move, stored api.Move) bool {
		// A swap of generation 0 is from assignWithoutDirectory, and can arrive after the key.
		if expected, isSwap := c.Expected[name]; isSwap && (stored != expected || move.Generation == 0 && s.Authority.Key != "") {
			return false
		}
		return move.Supersedes(stored) && (c.Sender == nil || !move.IsPending() || !s.isClosed(move.To))
	})
	s.Attachments = mergeEntries(s.Attachments, c.Attachments, func(_ string, added, stored incident.Attachment) bool { return added.Precedes(stored) })
	s.Instances = mergeEntries(s.Instances, c.Instances, func(cell string, _, stored uint64) bool { return stored == c.ExpectedInstances[cell] })
	s.Local = mergeEntries(s.Local, c.Local, func(_ string, local, stored cluster.Ownership) bool { return isLater(local, stored) })
	if c.Confirmation != nil {
		s.Confirmation = s.resolveConfirmation(*c.Confirmation, c.UnknownSource)
		if s.Confirmation.IsRegistered {
			s.RestoredServers = nil
		}
	}
	if c.RecoveredInstance == (recoveredInstance{s.Confirmation.Instance, s.Confirmation.DataLossID}) {
		s.Confirmation.MayLackAlerts = false
	}
	return nil
}

func (s *state) checkCommand(c *command) error {
	if sender := c.Sender; sender != nil && (s.Instances[sender.Cell] != sender.Instance || s.getCellState(sender.Cell) == api.CellRemoved) {
		return fmt.Errorf("cell %s has been removed, or restored since instance %x", sender.Cell, sender.Instance)
	}
	if (c.Sender != nil || c.IsEdit) && len(s.FormerDirectories) > 0 && s.Directory != s.Confirmation.Cell {
		return fmt.Errorf("cell %s has taken over the directory", s.Directory)
	}
	if !c.IsEdit {
		return nil
	}
	for _, cell := range c.Layout.Cells {
		if cell.State != api.CellRemoved || s.getCellState(cell.Name) == api.CellRemoved {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(s.Moves)) {
			if move := s.Moves[name]; move.Generation > 0 && (move.To == cell.Name || move.IsPending() && move.From == cell.Name) {
				return fmt.Errorf("cell %s still has cluster %s", cell.Name, name)
			}
		}
	}
	return nil
}

func (s *state) getCellState(name string) api.CellState {
	for _, cell := range s.Cells {
		if cell.Name == name {
			return cell.State
		}
	}
	return api.CellActive
}

func (s *state) isClosed(cell string) bool {
	cellState := s.getCellState(cell)
	return cellState == api.CellClosed || cellState == api.CellRemoved
}

// isLater orders the ownerships of one cluster. Within a generation, an Unfence or a Drop follows the fence.
func isLater(a, b cluster.Ownership) bool {
	isFinal := func(o cluster.Ownership) bool { return !o.IsFenced || o.IsDropped }
	return a.Generation > b.Generation || a.Generation == b.Generation && isFinal(a) && !isFinal(b)
}

// mergeEntries returns a copy of stored with the accepted entries of changes, or stored itself if there are no changes.
func mergeEntries[T any](stored, changes map[string]T, isAccepted func(key string, changed, stored T) bool) map[string]T {
	if len(changes) == 0 {
		return stored
	}
	merged := maps.Clone(stored)
	if merged == nil {
		merged = map[string]T{}
	}
	for key, changed := range changes {
		if isAccepted(key, changed, stored[key]) {
			merged[key] = changed
		}
	}
	return merged
}

// encodeJSON encodes a value of one of this package's types, which cannot fail.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
