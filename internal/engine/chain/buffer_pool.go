package chain

import (
	"math/bits"
	"sync"

	"github.com/to-harbor/plimsoll/action"
)

const (
	// maxKeptCapacity is the largest capacity that a chain keeps in an empty buffer.
	maxKeptCapacity = 1 << 7
	// A buffer of more than 2^maxPooledBits elements is left to the garbage collector.
	maxPooledBits = 18
)

var (
	entryBuffers   bufferPool[entry]
	readyBuffers   bufferPool[*action.Action]
	versionBuffers bufferPool[int64]
	digestBuffers  bufferPool[uint64]
)

// bufferPool shares the large buffers of all chains. Any chain may need one for a backlog, but few do at a time.
type bufferPool[T any] struct {
	// classes[n] has buffers with a capacity of 2^n, all of whose elements are zero.
	classes [maxPooledBits + 1]sync.Pool
}

// grow is slices.Grow. The caller must not use buffer afterwards.
func (p *bufferPool[T]) grow(buffer []T, count int) []T {
	if len(buffer)+count <= cap(buffer) {
		return buffer
	}
	capacityBits := bits.Len(uint(len(buffer) + count - 1))
	var grown []T
	if 1<<capacityBits > maxKeptCapacity && capacityBits <= maxPooledBits {
		if pooled, found := p.classes[capacityBits].Get().(*[]T); found {
			grown = *pooled
		}
	}
	if grown == nil {
		grown = make([]T, 0, 1<<capacityBits)
	}
	grown = append(grown, buffer...)
	p.reset(buffer)
	return grown
}

func (p *bufferPool[T]) push(buffer []T, added T) []T {
	if len(buffer) == cap(buffer) {
		buffer = p.grow(buffer, 1)
	}
	return append(buffer, added)
}

// reset returns an empty buffer that replaces buffer. Clearing it lets the garbage collector free the actions.
func (p *bufferPool[T]) reset(buffer []T) []T {
	clear(buffer)
	if cap(buffer) <= maxKeptCapacity {
		return buffer[:0]
	}
	if capacityBits := bits.Len(uint(cap(buffer))) - 1; capacityBits <= maxPooledBits {
		p.classes[capacityBits].Put(new(buffer[: 0 : 1<<capacityBits]))
	}
	return nil
}
