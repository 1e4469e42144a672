package check

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// chunk is the memory of a run of lines and of their actions. Reusing it keeps the input in the CPU cache.
type chunk struct {
	// lines is what the strings of the actions alias.
	lines   []byte
	parser  action.Parser
	grouper cluster.Grouper
	// groupCount counts the groups that are not released.
	groupCount atomic.Int64
}

var (
	// chunkPool has only chunks whose lines were a buffer of bufferPool, so that a short run never holds a large one.
	chunkPool  = sync.Pool{New: func() any { return new(chunk) }}
	bufferPool = sync.Pool{New: func() any { return new([actionfile.ChunkBytes]byte) }}
)

func takeBuffer() *[actionfile.ChunkBytes]byte {
	return bufferPool.Get().(*[actionfile.ChunkBytes]byte)
}

func isReusable(lines []byte) bool { return cap(lines) == actionfile.ChunkBytes }

func parseGroups(lines []byte, observeActions func([]action.Action)) ([]cluster.Group, error) {
	var c *chunk
	if isReusable(lines) {
		c = chunkPool.Get().(*chunk)
		c.parser.Reset()
	} else {
		c = new(chunk)
	}
	c.lines = lines
	actions, err := c.parser.ParseJSONLines(lines)
	if err != nil {
		return nil, err
	}
	observeActions(actions)
	groups := c.grouper.GroupActions(actions, c)
	c.groupCount.Store(int64(len(groups)))
	return groups, nil
}

// MeasureBytes implements cluster.Memory. One waiting action keeps the whole chunk allocated, whose actions take about
// as much as its lines.
func (c *chunk) MeasureBytes() int { return 2 * cap(c.lines) }

// Release implements cluster.Memory.
func (c *chunk) Release() {
	if c.groupCount.Add(-1) > 0 {
		return
	}
	if invariants.Enabled {
		c.parser.Reset()
		copy(c.lines, slices.Repeat([]byte{'?'}, len(c.lines)))
	}
	if isReusable(c.lines) {
		bufferPool.Put((*[actionfile.ChunkBytes]byte)(c.lines[:actionfile.ChunkBytes]))
		chunkPool.Put(c)
	}
}
