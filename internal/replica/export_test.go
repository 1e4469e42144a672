package replica

import "github.com/to-harbor/plimsoll/internal/wal"

func (s *Set) GetHardState(group int) wal.HardState { return s.log.GetHardState(group) }
