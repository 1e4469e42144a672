package check

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// detectExport opens the first input as firstInput, and reports whether it is an export. It leaves a read error to
// the pass that reads the input.
func (c *checker) detectExport() (bool, error) {
	input, err := actionfile.Open(c.Paths[0], c.Stdin)
	if err != nil {
		return false, err
	}
	var consumed bytes.Buffer
	start := make([]byte, len(export.Signature))
	_ = actionfile.ReadDecompressed(io.TeeReader(input, &consumed), func(text io.Reader) error {
		_, err := io.ReadFull(text, start)
		return err
	})
	c.firstInput = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&consumed, input), input}
	return string(start) == export.Signature, nil
}

func (c *checker) checkExport(ctx context.Context) (*Report, error) {
	defer c.firstInput.Close()
	if len(c.Paths) > 1 {
		return nil, errors.New("an export cannot be checked together with other files")
	}
	report := newReport(c.IncludeSafe)
	options := export.Options{Ledger: c.buildLedgerOptions(report), Config: c.Config}
	if len(c.Filter.Actors) > 0 {
		options.ObserveAction = func(_ *ledger.Ledger, applied *action.Action, _ []api.Alert, _ time.Time) error {
			if applied != nil {
				c.recordActors([]action.Action{*applied})
			}
			return nil
		}
	}
	options.ReportUncheckedWindow = func(window export.Window) { report.uncheckedWindow = &window }
	// The evaluation has its own goroutine, so that an interrupt need not wait for a slow action.
	done := make(chan error, 1)
	go func() {
		done <- actionfile.ReadDecompressed(c.firstInput, func(text io.Reader) error {
			return export.Evaluate(text, options, func(outcome *cluster.EpochOutcome) error {
				report.addOutcome(outcome)
				if c.ReportProgress != nil {
					c.ReportProgress(report.countVerdicts(), report.countVerdicts())
				}
				return ctx.Err()
			})
		})
	}()
	select {
	case err := <-done:
		return report, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
