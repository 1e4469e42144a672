package replica

import "github.com/to-harbor/plimsoll/internal/raftlog/wal"

func (s *Set) GetHardState(group int) wal.HardState { return s.log.GetHardState(group) }

func (s *Set) IsLogSynced() bool { return s.log.GetPendingBytes() == 0 }

func (s *Set) GetFloorHolder(group int) string { return s.state.Floors[group].Holder }

func (s *Set) GetIncarnation() uint64 { return s.getIncarnation() }
