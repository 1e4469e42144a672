package recorder

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/history"
)

// OpenGap withholds the next action of the cluster until FillGap or AbandonGap.
func (s *Source) OpenGap() { s.updateState(func() { s.isGapRequired = true }) }

// FillGap sends the withheld action.
func (s *Source) FillGap() {
	s.updateState(func() { s.delayed, s.withheld = append(s.delayed, *s.withheld), nil })
}

// AbandonGap ends the cluster's history with an empty snapshot whose prev_version lies beyond the gap, so that it
// applies only if the cell has declared the gap lost. Every action since the gap is then expected to be unchecked.
func (s *Source) AbandonGap() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	committed := s.record.Expected
	s.record.Expected.Versions = nil
	for _, version := range committed.Versions {
		if version < s.withheld.Version {
			s.record.Expected.Versions = append(s.record.Expected.Versions, version)
			continue
		}
		delete(s.record.DueTimes, version)
		if version > s.withheld.Version {
			s.record.Expected.Append(version, history.Verdict{Outcome: api.OutcomeUnchecked})
		}
	}
	snapshot := action.Action{Cluster: s.Name(), Version: s.lastVersion + 1, PrevVersion: s.lastVersion, Body: &action.Snapshot{Parts: 1}}
	s.chainEnd, s.withheld, s.isStopped = s.withheld.PrevVersion, nil, true
	s.unacknowledgedCount--
	s.recordCommit(&simulator.Commit{Action: snapshot, Outcome: api.OutcomeSafe}, s.recorder.Now())
	s.delayed = append(s.delayed, snapshot)
}

func (s *Source) setRate(actionsPerSecond float64) {
	s.updateState(func() { s.schedule.setRate(s.recorder.Now(), actionsPerSecond) })
}

func (s *Source) addBacklog(actionCount int) {
	s.updateState(func() { s.schedule.backlogCount += actionCount })
}

// stopCommitting ends the actions. Heartbeats and retries continue.
func (s *Source) stopCommitting() { s.updateState(func() { s.isStopped = true }) }

func (s *Source) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}
