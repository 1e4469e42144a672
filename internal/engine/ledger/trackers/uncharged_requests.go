package trackers

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
)

// This file keeps Bind.UnchargedRequests, which few pods have and no counter reads, apart from the records of pods.

func decodeUnchargedRequests(value string) (action.Amounts, error) {
	reader := records.NewReader(value)
	requests := reader.AppendAmounts(nil)
	return requests, reader.Finish()
}

func (s *Set) restoreUnchargedRequests(pod, value string) error {
	s.unchargedRequests.Add(pod, value)
	_, err := decodeUnchargedRequests(value)
	return err
}

func (s *Set) putUnchargedRequests(body *action.Bind) {
	if len(body.UnchargedRequests) == 0 {
		s.unchargedRequests.RemoveKey(body.Pod)
	} else {
		s.unchargedRequests.Put(body.Pod, s.value.Reset().WriteAmounts(body.UnchargedRequests).String())
	}
}

// GetUnchargedRequests returns those of a live pod. The names are valid until the end of the action.
func (s *Set) GetUnchargedRequests(pod string) action.Amounts {
	record := s.unchargedRequests.Find(pod)
	if record == 0 {
		return nil
	}
	return requireDecoded(decodeUnchargedRequests(s.unchargedRequests.GetValue(record)))
}
