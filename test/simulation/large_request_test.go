package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const (
	// largeRequestBytes is the body size from which the server reuses the memory of a request.
	largeRequestBytes = 48 << 10
	burstActionCount  = 1200
	burstCount        = 8
	burstInterval     = time.Second
)

// largeRequestHandler follows the server: it encodes a large request at once, and then reuses its memory.
type largeRequestHandler struct {
	t      *testing.T
	parser action.Parser
	// encodedCount counts the encoded requests, and snapshotCount those of them that had a snapshot part.
	encodedCount, snapshotCount int
}

func (h *largeRequestHandler) newRequest(batch []action.Action) *ingest.Request {
	var body []byte
	for index := range batch {
		body = action.AppendBinary(body, &batch[index])
	}
	actions, err := h.parser.ParseBinary(body)
	require.NoError(h.t, err)
	request := ingest.NewRequest(actions)
	if len(body) < largeRequestBytes {
		h.parser = action.Parser{}
		return request
	}
	h.encodedCount++
	if slices.ContainsFunc(batch, func(sent action.Action) bool { return sent.IsSnapshot() }) {
		h.snapshotCount++
	}
	clear(body)
	h.parser.Reset()
	return request
}

func TestLargeRequestsThroughFaults(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCell(t, world, 3+2*int(seed%2), drawOptions(world.NewRandom()))
		handler := &largeRequestHandler{t: t}
		c.source.newRequest = handler.newRequest

		// The power fails while the blocks of a request are being replicated, until one request has had a snapshot too.
		for handler.snapshotCount == 0 {
			require.Less(t, world.GetElapsed(), time.Minute, "no encoded request had a snapshot")
			world.RunFor(3 * time.Second)
			c.source.commitActions(burstActionCount)
			world.RunFor(simulated.DrawDuration(c.random, 0, 10*time.Millisecond))
			for _, name := range c.GetMembers() {
				c.GetMachine(name).CutPower()
				c.StartNode(name)
			}
		}
		world.RunFor(3 * time.Second)

		handler.encodedCount = 0
		c.ScheduleFaults(burstCount*burstInterval, seed%3 == 0)
		for range burstCount {
			c.source.commitActions(burstActionCount)
			world.RunFor(burstInterval)
		}
		world.RunFor(simulated.MaxFaultDuration)
		c.requireCompletion()
		require.Positive(t, handler.encodedCount)
	})
}
