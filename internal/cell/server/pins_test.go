package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
)

func TestPinDuringTheCopyOfTheHistoryRefusesTheMove(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("eu-1", 1))
	cells[1].node.setInterceptor(func(method string, call func() error) error {
		if method == "Propose "+verdict.TransferMachineName {
			cells[1].node.setInterceptor(nil)
			if err := cells[0].client.SetPin(t.Context(), api.Pin{Pattern: "eu-1", Cell: "c1"}); err != nil {
				return err
			}
		}
		return call()
	})
	requireReply(t, cells[0].postMove("eu-1", "c2"), http.StatusConflict, "has been pinned to cell c1")
	requireReply(t, cells[0].postMove("eu-1", "c2"), http.StatusOK, "")
}

func TestEveryCellHasAPinOnceItIsSet(t *testing.T) {
	cells := startCells(t, 3)
	require.NoError(t, cells[2].client.SetPin(t.Context(), api.Pin{Pattern: "eu-*", Cell: "c3"}))
	require.Equal(t, "c3", cells[1].handler.options.Ownership.Index().FindPin("eu-1"))
}
