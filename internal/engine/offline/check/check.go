// Package check evaluates recorded actions without a server, on the state machines that a cell runs.
package check

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/offline/recording"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// Options configures Run.
type Options struct {
	Paths []string
	Stdin io.Reader
	// Config may be nil.
	Config *config.Evaluation
	// Shards is the shard count of each ledger. 0 selects the default.
	Shards int
	// IncludeSafe makes the report list safe verdicts too.
	IncludeSafe bool
	// Filter selects the violations that count.
	Filter Filter
	// ReportProgress, unless it is nil, is called with the number of lines read and of verdicts given so far.
	// The calls are on any goroutine, but never concurrent.
	ReportProgress func(readCount, verdictCount int)
}

// Run checks the files, whose order and line order do not matter, or one export.
func Run(ctx context.Context, options Options) (*Report, error) {
	directory, err := os.MkdirTemp("", "plimsoll-check-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	c := checker{Options: options, directory: directory, copyPaths: map[int]string{}}
	report, err := c.checkInput(ctx)
	if err != nil {
		return nil, err
	}
	return report, c.applyFilter(report)
}

func (c *checker) checkInput(ctx context.Context) (*Report, error) {
	if isExport, err := c.detectExport(); err != nil {
		return nil, err
	} else if isExport {
		return c.checkExport(ctx)
	}
	// The first pass evaluates while it reads, which is valid unless an action comes after a snapshot has skipped it.
	report, err := c.runPass(ctx, false)
	if errors.Is(err, recording.ErrOutOfOrder) {
		report, err = c.runPass(ctx, true)
	}
	return report, err
}

type checker struct {
	Options
	directory string
	// copyPaths has a copy of each input that cannot be read twice, keyed by its index in Paths.
	copyPaths map[int]string
	// firstInput is Paths[0], until a pass takes it.
	firstInput io.ReadCloser
	// seenActors has those of Filter.Actors that the input names, as keys.
	seenActors sync.Map
}

// progress combines the counts of the reader and of the evaluation, which run on different goroutines.
type progress struct {
	report func(readCount, verdictCount int)

	mutex                   sync.Mutex
	readCount, verdictCount int
}

// setCount sets count, which is a field of p.
func (p *progress) setCount(count *int, value int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*count = value
	if p.report != nil {
		p.report(p.readCount, p.verdictCount)
	}
}

func (c *checker) runPass(ctx context.Context, isUnordered bool) (*Report, error) {
	report, readCount := newReport(c.IncludeSafe), 0
	counts := &progress{report: c.ReportProgress}
	evaluation, err := recording.New(ctx, recording.Options{
		Storage: kv.Options{FS: vfs.Default, Directory: filepath.Join(c.directory, "blocks")},
		Cluster: cluster.Options{Ledger: c.buildLedgerOptions(report)},
		Config:  c.Config, Now: time.Now(), Unordered: isUnordered,
	}, func(result *cluster.Result) error {
		for index := range result.Outcome.Epochs {
			report.addOutcome(&result.Outcome.Epochs[index])
		}
		counts.setCount(&counts.verdictCount, report.countVerdicts())
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer evaluation.Close()

	var orderErr error
	parseLines := func(lines []byte) ([]cluster.Group, error) { return parseGroups(lines, c.recordActors) }
	reader := actionfile.Reader[[]cluster.Group]{OpenInput: c.openInput, ParseLines: parseLines, NewBuffer: takeBuffer}
	err = reader.Read(ctx, c.Paths, func(groups []cluster.Group) error {
		for _, group := range groups {
			readCount += group.CountActions()
		}
		// After orderErr the rest is only read, to complete the copies for the second pass.
		if orderErr == nil {
			orderErr = evaluation.Add(groups)
			if orderErr != nil && !errors.Is(orderErr, recording.ErrOutOfOrder) {
				return orderErr
			}
		}
		counts.setCount(&counts.readCount, readCount)
		return ctx.Err()
	})
	switch {
	case err != nil:
		return nil, err
	case orderErr != nil:
		return nil, orderErr
	case readCount == 0:
		return nil, errors.New("the input has no actions")
	}
	return report, evaluation.Finish()
}
