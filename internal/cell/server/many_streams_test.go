package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

type nodeWithoutOverload struct{ Node }

func (nodeWithoutOverload) CheckOverload() error { return nil }

// A source keeps up to four batches open while the cell elects a leader.
func TestBuffersHoldTheOpenBatchesOfTenThousandSources(t *testing.T) {
	stream := &actionStream{server: &Server{node: nodeWithoutOverload{}}}
	for range 4 * 10_000 {
		require.NoError(t, stream.admitFrame(actionstream.Header{PayloadBytes: 500}, &reservation{budget: &stream.server.bodyBudget}))
	}
}
