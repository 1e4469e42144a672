package load

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// recordingStart is the commit time at which every recording starts, so that a seed determines its bytes.
var recordingStart = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// actionsPerRound is the mean number of actions that the clusters generate in parallel between two writes.
const actionsPerRound = 10_000

// Record passes the initial state and then the load that options describes to write, in virtual time. The order is
// deterministic. If ctx ends, the recording stops at a point where every action has a verdict.
func Record(ctx context.Context, fleet *simulator.Fleet, options Options, write func(...action.Action) error) error {
	if err := options.Validate(); err != nil {
		return err
	}
	r := recorder{write: write, buffers: make([][]action.Action, len(fleet.Clusters))}
	for _, cluster := range fleet.Clusters {
		r.sources = append(r.sources, newSource(cluster, &options, recordingStart))
	}
	isUnpopulated := func(cluster *simulator.Cluster) bool { return !cluster.IsPopulated() }
	for slices.ContainsFunc(fleet.Clusters, isUnpopulated) && ctx.Err() == nil && r.err == nil {
		r.writeRound(func(s *source, visit visitor) { s.visitInitialState(initialStateChunkSize, visit) })
	}
	end := cmp.Or(options.Duration, math.MaxInt64)
	for offset := time.Duration(0); offset < end && ctx.Err() == nil && r.err == nil; {
		offset += min(end-offset, time.Duration(actionsPerRound*float64(time.Second)/options.Rate))
		r.writeRound(func(s *source, visit visitor) { s.visitUntil(offset, visit) })
	}
	r.writeRound((*source).visitRemainder)
	return r.err
}

type recorder struct {
	sources []*source
	buffers [][]action.Action
	write   func(...action.Action) error
	err     error
}

func (r *recorder) writeRound(generate func(*source, visitor)) {
	var workers sync.WaitGroup
	for index, s := range r.sources {
		workers.Go(func() {
			buffer := r.buffers[index][:0]
			generate(s, func(next *action.Action) { buffer = append(buffer, *next) })
			r.buffers[index] = buffer
		})
	}
	workers.Wait()
	for _, buffer := range r.buffers {
		if r.err == nil {
			r.err = r.write(buffer...)
		}
	}
}

// WriteExpectedVerdicts writes what `plimsoll check --all --output json` must print for the fleet's actions.
func WriteExpectedVerdicts(output io.Writer, fleet *simulator.Fleet) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	compareNames := func(a, b *simulator.Cluster) int { return cmp.Compare(a.Name, b.Name) }
	for _, cluster := range slices.SortedFunc(slices.Values(fleet.Clusters), compareNames) {
		for verdict := range cluster.ExpectedVerdicts() {
			if err := encoder.Encode(verdict); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}
