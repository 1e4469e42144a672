package actionfile

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestCompleteLineOfAPipeIsPassedOnBeforeTheNextEnds(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	go io.WriteString(writer, `{"cluster":"c","version":1,"unbind":{"pod":"p"}}`+"\n"+`{"cluster":`) //nolint:errcheck // Read fails too.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	errConsumed := errors.New("the action was consumed")
	require.ErrorIs(t, Read(ctx, []string{StandardStream}, reader, func(actions []action.Action) error {
		require.Len(t, actions, 1)
		return errConsumed
	}), errConsumed)
}
