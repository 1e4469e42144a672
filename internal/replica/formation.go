package replica

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// cellSettings is what the nodes of a new cell must agree on.
type cellSettings struct {
	Founders   []string `json:"founders"`
	GroupCount int      `json:"group_count"`
	// Origin is the digest of the checkpoint positions that the cell was restored from, or 0.
	Origin uint64 `json:"origin"`
}

// cell is the identity of a cell, which never changes.
type cell struct {
	cellSettings
	ID              uint64     `json:"id"`
	FirstMembership Membership `json:"first_membership"`
}

// getConfiguredNames returns this node's name and those in Options.Peers, sorted.
func (s *Set) getConfiguredNames() []string {
	names := slices.AppendSeq([]string{s.options.Name}, maps.Keys(s.options.Peers))
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Set) getCellSettings() cellSettings {
	return cellSettings{Founders: s.getConfiguredNames(), GroupCount: len(s.groups), Origin: s.checkpoint.getDigest()}
}

// getAwaitedFounders returns the configured peers that have not answered with an empty log and this node's settings.
func (s *Set) getAwaitedFounders() []string {
	expected := s.getCellSettings()
	return slices.DeleteFunc(s.getConfiguredNames(), func(name string) bool {
		return name == s.options.Name || reflect.DeepEqual(s.founderSettings[name], expected)
	})
}

func (s *Set) addFounder(name string, settings cellSettings) {
	expected := s.getCellSettings()
	if !reflect.DeepEqual(settings, expected) && !reflect.DeepEqual(settings, s.founderSettings[name]) {
		s.logger.Error("cannot form a cell with a peer that has other members, tenant logs or another backup",
			"peer", name, "actual", string(encodeJSON(settings)), "expected", string(encodeJSON(expected)))
	}
	s.founderSettings[name] = settings
	s.tryFormCell()
}

// tryFormCell draws the cell's ID if this node has the lowest name and all others have reported empty logs.
// They then join like nodes that have lost their disks.
func (s *Set) tryFormCell() {
	settings := s.getCellSettings()
	if settings.Founders[0] != s.options.Name || len(s.getAwaitedFounders()) > 0 {
		return
	}
	formed := &cell{cellSettings: settings, ID: s.environment.Random.Uint64() | 1, FirstMembership: Membership{Version: 1}}
	for _, name := range settings.Founders {
		formed.FirstMembership.Members = append(formed.FirstMembership.Members, Member{Name: name, Address: s.options.Peers[name]})
	}
	s.logger.Info("formed a new cell", "members", settings.Founders)
	s.joinCell(formed)
}

func (s *Set) joinCell(joined *cell) {
	if joined.GroupCount != len(s.groups) {
		s.fail(fmt.Errorf("the cell has %d tenant logs, but %d are configured", joined.GroupCount-1, len(s.groups)-1))
		return
	}
	positions, err := joined.resolvePositions(s.checkpoint)
	if err != nil {
		s.fail(err)
		return
	}
	s.state.Cell = joined
	for _, g := range s.groups {
		g.replaceLog(positions[g.id])
	}
	s.beginRecovery()
}
