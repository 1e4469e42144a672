package server

import (
	"math/bits"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/to-harbor/plimsoll/action"
)

const (
	// maxBufferedBytes bounds the bodies and decoded actions of all open requests. Only small requests may use the
	// last smallRequestReserve bytes, so that a bulk upload does not refuse heartbeats and live actions.
	maxBufferedBytes    = 256 << 20
	smallRequestReserve = 32 << 20
	smallRequestBytes   = 256 << 10
	// maxReservationBytes bounds one request. It holds action.MaxRequestBytes of the shortest JSON lines.
	maxReservationBytes = 192 << 20

	// A body of minReusedBytes, about 300 binary actions, is worth a pool: once its handler has encoded the
	// actions, the next request reuses their memory (journal/ingest-speed.md).
	minReusedBytes = 48 << 10
	// A reused buffer has up to 2^maxReusedBufferBits bytes, and a reused parser's request took up to maxReusedBytes.
	maxReusedBufferBits = 20
	maxReusedBytes      = 8 << 20
)

var (
	errDecodedTooLarge = newHTTPError(http.StatusRequestEntityTooLarge,
		"the decoded request needs more than %d MiB of memory: send fewer actions in each request", maxReservationBytes>>20)
	errBuffersFull = newHTTPError(http.StatusTooManyRequests, "the node's request buffers are full")
)

var (
	// bufferPools[n] has buffers of 2^n bytes.
	bufferPools [maxReusedBufferBits + 1]sync.Pool
	parserPool  = sync.Pool{New: func() any { return new(action.Parser) }}
)

// takeBuffer returns a buffer of 2^sizeBits bytes.
func takeBuffer(sizeBits int) *[]byte {
	if reused, isFound := bufferPools[sizeBits].Get().(*[]byte); isFound {
		return reused
	}
	return new(make([]byte, 1<<sizeBits))
}

func recycleBuffer(buffer *[]byte) { bufferPools[bits.Len(uint(len(*buffer)-1))].Put(buffer) }

// bodyBudget counts the bytes of all body buffers and decoded actions.
type bodyBudget struct{ usedBytes atomic.Int64 }

// reservation is the part of a bodyBudget that one request holds.
type reservation struct {
	budget    *bodyBudget
	heldBytes int64
	// buffers and parser are from the pools.
	buffers []*[]byte
	parser  *action.Parser
}

func (r *reservation) grow(byteCount int64) error {
	if r.heldBytes+byteCount > maxReservationBytes {
		return errDecodedTooLarge
	}
	limit := int64(maxBufferedBytes)
	if r.heldBytes+byteCount > smallRequestBytes {
		limit -= smallRequestReserve
	}
	if r.budget.usedBytes.Add(byteCount) > limit {
		r.budget.usedBytes.Add(-byteCount)
		return errBuffersFull
	}
	r.heldBytes += byteCount
	return nil
}

func (r *reservation) release() { r.budget.usedBytes.Add(-r.heldBytes) }

// growBuffer returns a copy of the full buffer with a larger capacity.
func (r *reservation) growBuffer(buffer []byte, capacity int64) ([]byte, error) {
	sizeBits, allocatedBytes := bits.Len64(uint64(capacity-1)), capacity
	isReused := buffer == nil && capacity > minReusedBytes && sizeBits <= maxReusedBufferBits
	if isReused {
		allocatedBytes = 1 << sizeBits
	}
	if err := r.grow(allocatedBytes - int64(len(buffer))); err != nil {
		return nil, err
	}
	if !isReused {
		return append(make([]byte, 0, capacity), buffer...), nil
	}
	reused := takeBuffer(sizeBits)
	r.buffers = append(r.buffers, reused)
	return (*reused)[:0:capacity], nil
}

// newParser returns a parser within the budget for a body of bodyBytes.
func (r *reservation) newParser(bodyBytes int) *action.Parser {
	if bodyBytes < minReusedBytes {
		return &action.Parser{Reserve: r.grow}
	}
	r.parser = parserPool.Get().(*action.Parser)
	r.parser.Reserve = r.grow
	return r.parser
}

// recycleMemory passes the memory of a body of minReusedBytes or more, and of its actions, to later requests. The
// reservation shrinks to keptBytes. Nothing may use the body or the actions afterwards.
func (r *reservation) recycleMemory(keptBytes int64) {
	for _, buffer := range r.buffers {
		recycleBuffer(buffer)
	}
	if r.parser != nil && r.heldBytes <= maxReusedBytes {
		r.parser.Reset()
		parserPool.Put(r.parser)
	}
	r.budget.usedBytes.Add(keptBytes - r.heldBytes)
	r.heldBytes, r.buffers, r.parser = keptBytes, nil, nil
}
