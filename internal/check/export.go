package check

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/to-harbor/plimsoll/internal/actionfile"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/export"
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
	_ = actionfile.ReadDecompressed(c.Paths[0], io.TeeReader(input, &consumed), func(text io.Reader) error {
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
	return report, actionfile.ReadDecompressed(c.Paths[0], c.firstInput, func(text io.Reader) error {
		return export.Evaluate(text, export.Options{Evaluator: c.getEvaluatorOptions(), Config: c.Config}, func(result *evaluator.Result) error {
			if report.addResult(result); c.ReportProgress != nil {
				c.ReportProgress(report.countVerdicts(), report.countVerdicts())
			}
			return ctx.Err()
		})
	})
}
