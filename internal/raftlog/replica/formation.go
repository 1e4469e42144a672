package replica

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/raftlog/recovery"
)

// growthTimeout is how long a node with the unproven log of a cell of one asks Options.Peers whether the cell has grown.
const growthTimeout = 3 * time.Second

// soleRecoveryDelay is how long such a node waits for a message of a member, if Options.Peers names no other node. It is
// below the default Options.RequestTimeout.
const soleRecoveryDelay = 2 * time.Second

// cellSettings is what the nodes of a new cell must agree on.
type cellSettings struct {
	InitialMembers []string `json:"founders"`
	GroupCount     int      `json:"group_count"`
	// Origin is the digest of the checkpoint positions that the cell was restored from, or 0.
	Origin uint64 `json:"origin"`
	// IsTrial is Options.IsTrial of the initial members.
	IsTrial bool `json:"trial,omitempty"`
}

// cell is the identity of a cell, which never changes.
type cell struct {
	cellSettings
	ID              uint64     `json:"id"`
	FirstMembership Membership `json:"first_membership"`
	// IsRestored is false, whatever Origin is, for a cell that release 0.1.0 restored.
	IsRestored bool `json:"restored,omitempty"`
}

// getConfiguredNames returns this node's name and those in Options.Peers, sorted.
func (s *Set) getConfiguredNames() []string {
	names := slices.AppendSeq([]string{s.options.Name}, maps.Keys(s.options.Peers))
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Set) getCellSettings() cellSettings {
	return cellSettings{InitialMembers: s.getConfiguredNames(), GroupCount: len(s.groups), Origin: s.checkpoint.getDigest(), IsTrial: s.options.IsTrial}
}

// getAwaitedInitialMembers returns the configured peers that have not answered with an empty log and this node's settings.
func (s *Set) getAwaitedInitialMembers() []string {
	expected := s.getCellSettings()
	return slices.DeleteFunc(s.getConfiguredNames(), func(name string) bool {
		return name == s.options.Name || reflect.DeepEqual(s.initialPeerSettings[name], expected)
	})
}

// checkConfiguredPeers refuses the log of a cell of one if Options.Peers names other nodes. This node would go on
// alone and acknowledge entries, as a second cell beside the one that those nodes form or have.
func (s *Set) checkConfiguredPeers() error {
	members := s.groups[ControlGroup].getLatestMembership().Members
	isAlone := len(members) == 1 && members[0].Name == s.options.Name && len(s.newestMembership.Members) <= 1
	// A node that is replacing a lost disk starts from the cell's first membership, however the cell has grown since.
	if names := s.getConfiguredNames(); isAlone && !s.state.HasLostWrites && len(names) > 1 {
		return fmt.Errorf("the log in %s belongs to a cell of one, but --peers names the nodes %q; to join or form their cell, or if "+
			"this is an old copy of a cell that has grown, empty the data directory; otherwise list only %q in --peers and run "+
			"'plimsoll members add' for each other node",
			s.options.Directory, names, s.options.Name)
	}
	return nil
}

// tickGrowthCheck applies checkConfiguredPeers to an unproven disk, once the peers have had growthTimeout to answer.
func (s *Set) tickGrowthCheck() {
	if s.state.IsRecovered || s.tickCount != s.countTicks(growthTimeout) {
		return
	}
	if err := s.checkConfiguredPeers(); err != nil {
		s.fail(err)
	}
}

func (s *Set) addInitialMember(name string, settings cellSettings) {
	expected := s.getCellSettings()
	if !reflect.DeepEqual(settings, expected) && !reflect.DeepEqual(settings, s.initialPeerSettings[name]) {
		s.logger.Error("cannot form a cell with a peer that has other members, action logs, another backup or another mode of restore",
			"peer", name, "actual", string(encodeJSON(settings)), "expected", string(encodeJSON(expected)))
	}
	s.initialPeerSettings[name] = settings
	s.tryFormCell()
}

// isUndoingRestore reports whether joining other would replace the restored backup with the state of an earlier cell.
// A cell that knows an incarnation of this node was formed by an earlier restore of the same backup.
func (s *Set) isUndoingRestore(other *cell, known recovery.Incarnations) bool {
	return s.options.IsRestored && (other.Origin != s.checkpoint.getDigest() || other.IsTrial != s.options.IsTrial || known[s.options.Name] != 0)
}

func (s *Set) refuseUnrestoredPeer(name string) {
	if settings, exists := s.initialPeerSettings[name]; !exists || settings.GroupCount != 0 {
		s.logger.Error("this node was restored from a backup, but a peer still has the log of an earlier cell; restore the backup on "+
			"that peer too, or empty this node's data directory to join that cell", "peer", name)
	}
	s.initialPeerSettings[name] = cellSettings{}
}

// tryFormCell draws the cell's ID if this node has the lowest name and all others have reported empty logs.
// They then join like nodes that have lost their disks.
func (s *Set) tryFormCell() {
	settings := s.getCellSettings()
	if settings.InitialMembers[0] != s.options.Name || len(s.getAwaitedInitialMembers()) > 0 {
		return
	}
	formed := &cell{cellSettings: settings, ID: s.environment.Random.Uint64() | 1, FirstMembership: Membership{Version: 1}}
	formed.IsRestored = settings.Origin != 0
	for _, name := range settings.InitialMembers {
		formed.FirstMembership.Members = append(formed.FirstMembership.Members, Member{Name: name, Address: s.options.Peers[name]})
	}
	s.logger.Info("formed a new cell", "members", settings.InitialMembers)
	s.joinCell(formed, nil)
}

// joinCell takes the incarnations that the peer which told of the cell knows.
func (s *Set) joinCell(joined *cell, known recovery.Incarnations) {
	if joined.GroupCount != len(s.groups) {
		s.fail(fmt.Errorf("the cell has %d action logs, but %d are configured", joined.GroupCount-1, len(s.groups)-1))
		return
	}
	positions, err := joined.resolvePositions(s.checkpoint)
	if err != nil {
		s.fail(err)
		return
	}
	s.state.Cell = joined
	// A node of which the cell knows no incarnation has never voted or acknowledged.
	s.state.HasLostWrites = known[s.options.Name] != 0
	s.state.Incarnations.Merge(known)
	for _, g := range s.groups {
		g.replaceLog(positions[g.id])
	}
	s.beginRecovery(nil)
}
