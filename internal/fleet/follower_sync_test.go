package fleet

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

type followerNode struct{ Node }

func (followerNode) IsControlLeader() bool             { return false }
func (followerNode) IsTrial() bool                     { return false }
func (followerNode) GetCellID() uint64                 { return testInstance }
func (followerNode) GetDataLossID() uint64             { return 0 }
func (followerNode) ConfirmRead(context.Context) error { return nil }

func (followerNode) GetCellTime() time.Time { return time.Now() }
func (followerNode) GetHealth() *api.Health { return &api.Health{} }

func (followerNode) ListLocalClusters(context.Context) (map[string]pipeline.ClusterInfo, error) {
	return map[string]pipeline.ClusterInfo{}, nil
}

type refusingDirectory struct{ Cells }

func (refusingDirectory) GetReport(context.Context, string, *Digest) (Report, error) {
	return Report{}, &client.StatusError{StatusCode: http.StatusUnauthorized}
}

func TestFollowerSynchronizesAndWarnsIfTheDirectoryRefusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ownership := newInstance("b", testInstance)
		require.NoError(t, applyCommand(ownership, command{Confirmation: &confirmation{Cell: "b", Instance: testInstance, IsRegistered: true}}))
		ctx, cancel := context.WithTimeout(t.Context(), 2*followerSyncInterval)
		defer cancel()
		NewMover(MoverOptions{Node: followerNode{}, Ownership: ownership, Cells: refusingDirectory{}, GetTime: time.Now}).Run(ctx, slog.New(slog.DiscardHandler))
		warnings := ownership.AdjustStatus(api.Status{Ready: true}).Warnings
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], "cells add")
	})
}
