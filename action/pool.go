package action

import "slices"

// IsContinuation reports whether next is a continued put_pool of the pool that previous, which may be nil, states.
func IsContinuation(previous, next Body) bool {
	first, _ := previous.(*PutPool)
	second, _ := next.(*PutPool)
	return first != nil && second != nil && second.Continued && !first.Incomplete && first.Name == second.Name
}

// JoinPool returns the one canonical put_pool that a put_pool and its continuations state together.
// Of a counter, unit or device that several of them list, the last stands. The result shares memory with them.
func JoinPool(pieces []*PutPool) *PutPool {
	joined := *pieces[0]
	joined.Devices, joined.Continued = nil, false
	joined.DroppedCounters, joined.DroppedDevices = nil, nil
	counters, units, deviceIndexes := map[string]int64{}, map[string]string{}, map[string]int{}
	for _, piece := range pieces {
		if joined.Partial {
			joined.DroppedCounters = append(joined.DroppedCounters, piece.DroppedCounters...)
			joined.DroppedDevices = append(joined.DroppedDevices, piece.DroppedDevices...)
		}
		for _, counter := range piece.Counters {
			counters[counter.Name] = counter.Value
		}
		for _, unit := range piece.Units {
			units[unit.Key] = unit.Value
		}
		joined.Devices = slices.Grow(joined.Devices, len(piece.Devices))
		for _, device := range piece.Devices {
			if index, found := deviceIndexes[device.Name]; found {
				joined.Devices[index] = device
				continue
			}
			deviceIndexes[device.Name] = len(joined.Devices)
			joined.Devices = append(joined.Devices, device)
		}
	}
	joined.Counters, joined.Units = NewAmounts(counters), NewLabels(units)
	return &joined
}

// PoolJoiner joins each put_pool of a sequence of bodies with its continuations. The sequence can span several parts.
type PoolJoiner struct{ pieces []*PutPool }

// Add passes the bodies that body completes to emit. A put_pool is held back until the next call.
func (j *PoolJoiner) Add(body Body, emit func(Body)) {
	if len(j.pieces) > 0 && !IsContinuation(j.pieces[len(j.pieces)-1], body) {
		j.Flush(emit)
	}
	if piece, isPool := body.(*PutPool); isPool {
		j.pieces = append(j.pieces, piece)
	} else {
		emit(body)
	}
}

// Flush passes the put_pool that is held back, if there is one, to emit.
func (j *PoolJoiner) Flush(emit func(Body)) {
	switch len(j.pieces) {
	case 0:
		return
	case 1:
		emit(j.pieces[0])
	default:
		emit(JoinPool(j.pieces))
	}
	j.pieces = nil
}
