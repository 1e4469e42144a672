package pipeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
)

const (
	// Decoding runs ahead of evaluation by at most maxDecodedCuts cuts, and starts no cut above maxDecodedActions.
	maxDecodedCuts    = 64
	maxDecodedActions = 128 << 10
	// maxEvaluationTasks keeps one task queued behind the running one.
	maxEvaluationTasks = 2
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
	evaluator   *evaluator.Evaluator // used on workers.Evaluate only
	shards      []*logBuffer
	onEvaluated func(*cutProgress, *evaluator.Result)

	unread         []*cutProgress
	decoding       []*cutProgress
	decodedCuts    int // from the start of decoding to the end of evaluation
	decodedActions int64
	taskCount      int
}

func (s *evaluationStage) addCut(cut *cutProgress) { s.unread = append(s.unread, cut) }

// runAfterLastCut runs task on the evaluation worker, between the last added cut and the next one.
func (s *evaluationStage) runAfterLastCut(task func() error, completion func()) {
	submit := func() { s.submit(s.workers.Evaluate, task, completion) }
	if queued := slices.Concat(s.decoding, s.unread); len(queued) > 0 {
		queued[len(queued)-1].afterSubmit = submit
	} else {
		submit()
	}
}

// advance starts to decode every cut whose entries are buffered, as far as the limits allow.
func (s *evaluationStage) advance() {
	for len(s.unread) > 0 && s.decodedCuts < maxDecodedCuts && s.decodedActions < maxDecodedActions && s.isBuffered(s.unread[0]) {
		cut := s.unread[0]
		s.unread, s.decoding = s.unread[1:], append(s.decoding, cut)
		s.decodeBlocks(cut, s.takeBlocks(cut))
		s.decodedCuts++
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

// submitDecodedCuts makes one task of all cuts that are ready. Under ordinary load that is one cut. During replay it is
// many, through which each cluster runs without waiting for the others.
func (s *evaluationStage) submitDecodedCuts() {
	for s.taskCount < maxEvaluationTasks {
		cuts := s.takeDecodedCuts()
		if len(cuts) == 0 {
			return
		}
		s.taskCount++
		var results []*evaluator.Result
		s.submit(s.workers.Evaluate, func() (err error) {
			results, err = s.evaluateCuts(cuts)
			return err
		}, func() {
			s.taskCount--
			for index, cut := range cuts {
				s.decodedCuts--
				s.decodedActions -= cut.volume.ActionCount
				s.onEvaluated(cut, results[index])
			}
		})
		if afterSubmit := cuts[len(cuts)-1].afterSubmit; afterSubmit != nil {
			afterSubmit()
		}
	}
}

func (s *evaluationStage) takeDecodedCuts() (cuts []*cutProgress) {
	for _, cut := range s.decoding {
		if cut.remainingDecodes > 0 || len(cuts) > 0 && cuts[len(cuts)-1].afterSubmit != nil {
			break
		}
		cuts = append(cuts, cut)
	}
	s.decoding = slices.Delete(s.decoding, 0, len(cuts))
	return cuts
}

func (s *evaluationStage) evaluateCuts(cuts []*cutProgress) ([]*evaluator.Result, error) {
	inputs := make([]evaluator.Cut, len(cuts))
	for index, cut := range cuts {
		inputs[index], cut.batches = buildEvaluatorCut(&cut.AcceptedCut, cut.batches), nil
	}
	results, err := s.evaluator.ApplyAll(inputs)
	if err != nil {
		return nil, fmt.Errorf("evaluate %d cuts from cut %d: %w", len(cuts), cuts[0].Number, err)
	}
	for index, cut := range cuts {
		data, err := results[index].AppendBinary(nil)
		if err != nil {
			return nil, err
		}
		cut.localResult = control.NewResult(cut.Number, data)
	}
	return results, nil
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
