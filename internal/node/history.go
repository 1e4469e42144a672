package node

import (
	"context"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/internal/pipeline"
	"github.com/to-harbor/plimsoll/internal/replica"
)

const historyReadBytes = 1 << 20

// WithHistory passes use every retained state from which the logs are complete, oldest first. They stay on disk
// until use returns, unless a peer's checkpoint replaces them.
func (n *Node) WithHistory(ctx context.Context, use func([]pipeline.History) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readEntries := func(group int, first uint64) ([]replica.Entry, error) { return n.readEntries(ctx, group, first) }
	var histories []pipeline.History
	err := n.runOperation(ctx, func(done func(error)) {
		truncatedIndexes := n.listTruncatedIndexes()
		if slices.Max(truncatedIndexes) == 0 {
			histories = append(histories, pipeline.History{Disk: n.Disk, ReadEntries: readEntries})
		}
		for _, start := range n.checkpoints.List() {
			if start.Covers(truncatedIndexes) {
				n.checkpointer.pinUntilDone(ctx, start)
				histories = append(histories, pipeline.History{Disk: n.Disk, Start: start, ReadEntries: readEntries})
			}
		}
		done(n.freshness.checkReady())
	})
	if err != nil {
		return err
	}
	return use(histories)
}

func (n *Node) readEntries(ctx context.Context, group int, first uint64) ([]replica.Entry, error) {
	var entries []replica.Entry
	err := n.runOperation(ctx, func(done func(error)) {
		commitIndex := n.log.GetCommitIndex(group)
		if first > commitIndex {
			done(io.EOF)
			return
		}
		n.log.Read(group, first, commitIndex, historyReadBytes, func(read []replica.Entry, err error) {
			entries = read
			done(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}
