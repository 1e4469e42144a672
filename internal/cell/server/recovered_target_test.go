package server

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// recoverableNode has the DataLossID of a forced recovery once dataLossID is set.
type recoverableNode struct {
	Node
	dataLossID *atomic.Uint64
}

func (n recoverableNode) GetDataLossID() uint64 { return n.dataLossID.Load() }

func makeRecoverable(s *testServer) *atomic.Uint64 {
	options, dataLossID := s.handler.options, new(atomic.Uint64)
	options.Node, options.Registry = recoverableNode{options.Node, dataLossID}, nil
	s.handler = New(options)
	return dataLossID
}

func TestRecoveryOfTheTargetAtAnyStepKeepsTheCluster(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	dataLossID := makeRecoverable(target)
	for index, step := range []struct {
		cell   *testServer
		method string
	}{{target, "ProposeTransferParts"}, {source, "Propose " + incident.MachineName}, {target, "Propose " + incident.MachineName}} {
		name := fmt.Sprint("eu-", index)
		source.checkActions(t, formatOvercommit(name, 1))
		step.cell.node.setInterceptor(func(method string, call func() error) error {
			if method != step.method {
				return call()
			}
			step.cell.node.setInterceptor(nil)
			dataLossID.Add(1)
			if err := target.handler.mover.SyncDirectory(t.Context()); err != nil {
				return err
			}
			return call()
		})
		requireReply(t, source.postMove(name, "c2"), http.StatusServiceUnavailable, "forced recovery of cell c2 has discarded move 1")
		requireReply(t, source.postMove(name, "c2"), http.StatusServiceUnavailable, "forced recovery of cell c2 has discarded move 1")
		_, err := source.client.CancelMove(t.Context(), name)
		require.NoError(t, err)
		_, err = source.client.MoveCluster(t.Context(), name, "c2")
		require.NoError(t, err)
		target.checkActions(t, formatOvercommit(name, 2))
		requireOvercommits(t, target, name, 2)
	}
}

func TestRecoveredCellWithManyLongNamesIsConfirmed(t *testing.T) {
	cells := startCells(t, 1)
	s := cells[0]
	require.Eventually(t, func() bool { return s.node.GetFeatureVersion().Has(feature.DerivedUnknownClusters) }, waitTimeout, pollInterval)
	const batchCount, batchSize = 20, 1000
	for batch := range batchCount {
		var names []string
		for index := range batchSize {
			names = append(names, fmt.Sprintf("%s-%d-%d", strings.Repeat("c", 54), batch, index))
		}
		require.NoError(t, s.handler.mover.AssignClusters(t.Context(), names))
	}
	makeRecoverable(s).Store(1)
	revision := s.handler.options.Ownership.Index().CellMap().Revision
	require.NoError(t, s.handler.mover.ChangeCell(t.Context(), "c1", api.CellChange{ConfirmedCells: []string{"c1"}}, revision))
	require.Len(t, s.handler.options.Ownership.AdjustStatus(s.node.Status()).Clusters, batchCount*batchSize)
}
