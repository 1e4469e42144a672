package pipeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/platform"
)

const (
	// Decoding runs ahead of evaluation by at most maxDecodedCuts cuts, and starts no cut above maxDecodedActions.
	maxDecodedCuts    = 64
	maxDecodedActions = 128 << 10
	// decodeTaskBytes is the amount of block data that is worth a task of its own.
	decodeTaskBytes = 8 << 10
)

// cutProgress follows one committed cut until it is both evaluated here and has a committed result.
type cutProgress struct {
	control.AcceptedCut
	appliedAt time.Duration
	// volume and readAt describe the cut's entries, from the time that they are taken from the buffers.
	volume checkpoint.Volume
	readAt time.Duration

	batches          [][]action.Action
	remainingDecodes int
	// afterSubmit runs right after the cut has been queued on the evaluation worker.
	afterSubmit func()
	localResult control.Result
}

// evaluationStage reads, decodes and evaluates cuts in order.
type evaluationStage struct {
	*lifetime
	workers     Workers
	loop        platform.Loop
	evaluator   *evaluator.Evaluator // used on workers.Evaluate only
	shards      []*logBuffer
	onEvaluated func(*cutProgress, *evaluator.Result)

	unread         []*cutProgress
	decoding       []*cutProgress
	evaluating     []*cutProgress
	decodedActions int64 // in decoding and evaluating
	// stream passes cuts to the evaluation task while that runs.
	stream chan evaluator.Cut
}

// endStream returns the evaluation worker, for a task that runs after the submitted cuts and before all later ones.
func (s *evaluationStage) endStream() platform.Worker {
	s.stream = nil
	return s.workers.Evaluate
}

func (s *evaluationStage) addCut(cut *cutProgress) { s.unread = append(s.unread, cut) }

// runAfterLastCut runs task on the evaluation worker, between the last added cut and the next one.
func (s *evaluationStage) runAfterLastCut(task func() error, completion func()) {
	submit := func() { s.submit(s.endStream(), task, completion) }
	if queued := slices.Concat(s.decoding, s.unread); len(queued) > 0 {
		queued[len(queued)-1].afterSubmit = submit
	} else {
		submit()
	}
}

// advance starts to decode every cut whose entries are buffered, as far as the limits allow.
func (s *evaluationStage) advance() {
	for len(s.unread) > 0 && len(s.decoding)+len(s.evaluating) < maxDecodedCuts && s.decodedActions < maxDecodedActions && s.isBuffered(s.unread[0]) {
		cut := s.unread[0]
		s.unread, s.decoding = s.unread[1:], append(s.decoding, cut)
		s.decodeBlocks(cut, s.takeBlocks(cut))
		s.decodedActions += cut.volume.ActionCount
	}
	for _, shard := range s.shards {
		shard.fill()
	}
	s.submitDecodedCuts()
}

func (s *evaluationStage) isBuffered(cut *cutProgress) bool {
	for shard, index := range cut.Indexes {
		if !s.shards[shard].require(index) {
			return false
		}
	}
	return true
}

func (s *evaluationStage) takeBlocks(cut *cutProgress) (blocks [][]byte) {
	for shard, index := range cut.Indexes {
		for buffer := s.shards[shard]; buffer.takenIndex < index; {
			if entry := buffer.take(); len(entry.data) > 0 {
				blocks = append(blocks, entry.data)
				cut.volume.ActionCount += entry.actionCount
				cut.volume.LogBytes += int64(len(entry.data))
				cut.readAt = min(cut.readAt, entry.readAt)
			}
		}
	}
	return blocks
}

func (s *evaluationStage) decodeBlocks(cut *cutProgress, blocks [][]byte) {
	cut.batches = make([][]action.Action, len(blocks))
	for start, end := 0, 0; start < len(blocks); start = end {
		for byteCount := 0; end < len(blocks) && byteCount < decodeTaskBytes; end++ {
			byteCount += len(blocks[end])
		}
		input, output := blocks[start:end], cut.batches[start:end]
		cut.remainingDecodes++
		s.submit(s.workers.Codec, func() (err error) {
			for index, block := range input {
				if output[index], err = action.DecodeBlock(block); err != nil {
					return fmt.Errorf("decode cut %d: %w", cut.Number, err)
				}
				action.CacheDigests(output[index])
			}
			return nil
		}, func() {
			cut.remainingDecodes--
			s.submitDecodedCuts()
		})
	}
}

// submitDecodedCuts submits a task for each cut that is ready. It finds the stream empty if an earlier task was still
// running, and has taken the cut.
func (s *evaluationStage) submitDecodedCuts() {
	for len(s.decoding) > 0 && s.decoding[0].remainingDecodes == 0 {
		cut := s.decoding[0]
		s.decoding, s.evaluating = slices.Delete(s.decoding, 0, 1), append(s.evaluating, cut)
		if s.stream == nil {
			s.stream = make(chan evaluator.Cut, maxDecodedCuts)
		}
		stream := s.stream
		stream <- buildEvaluatorCut(&cut.AcceptedCut, cut.batches)
		cut.batches = nil
		s.submit(s.workers.Evaluate, func() error { return s.evaluator.ApplyQueued(stream, s.postResult) }, func() {})
		if cut.afterSubmit != nil {
			cut.afterSubmit()
		}
	}
}

// postResult runs on the evaluation worker.
func (s *evaluationStage) postResult(result *evaluator.Result) error {
	data, err := result.AppendBinary(nil)
	if err != nil {
		return err
	}
	encoded := control.NewResult(result.Cut, data)
	s.loop.Post(func() {
		if s.isStopped.Load() {
			return
		}
		cut := s.evaluating[0]
		s.evaluating, cut.localResult = slices.Delete(s.evaluating, 0, 1), encoded
		s.decodedActions -= cut.volume.ActionCount
		s.onEvaluated(cut, result)
	})
	return nil
}

func buildEvaluatorCut(cut *control.AcceptedCut, batches [][]action.Action) evaluator.Cut {
	input := evaluator.Cut{
		Number: cut.Number, Time: cut.Time, Batches: batches,
		SnapshotBarrier: cut.SnapshotBarrier, DeclareLost: cut.LostGaps, Commands: cut.EvaluatorCommands,
	}
	if cut.Config != nil {
		input.Config = &cut.Config.Evaluation
	}
	return input
}
