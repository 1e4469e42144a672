package ingest

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// A block is the unit of replication and of parallel decoding. Only a block of one action exceeds maxBlockBytes,
// which counts bytes before compression.
const (
	maxBlockActions = 2048
	maxBlockBytes   = 1 << 20
)

// block is the data of one tenant log entry.
type block struct {
	shard       int
	data        []byte
	actionCount int
	// requests lists the requests that wait for the block.
	requests []*request
}

// buildBlocks routes and encodes the actions of requests. It sets aside the snapshot parts of a request that has
// other actions too, in request.heldBack.
func buildBlocks(routing Routing, requests []*request) []block {
	type shardInput struct {
		actions  []*action.Action
		requests []*request
	}
	inputs := make([]shardInput, routing.ShardCount+1)
	for _, current := range requests {
		hasOtherActions := slices.ContainsFunc(current.actions, func(a action.Action) bool { return !a.IsSnapshot() })
		for index := range current.actions {
			routed := &current.actions[index]
			if hasOtherActions && routed.IsSnapshot() {
				current.heldBack = append(current.heldBack, *routed)
				continue
			}
			input := &inputs[routing.SelectShard(routed.Cluster, routed.ShardKey())]
			input.actions = append(input.actions, routed)
			if len(input.requests) == 0 || input.requests[len(input.requests)-1] != current {
				input.requests = append(input.requests, current)
			}
		}
	}
	var blocks []block
	for shard, input := range inputs {
		for actions := range slices.Chunk(input.actions, maxBlockActions) {
			blocks = appendBlocks(blocks, block{shard: shard, requests: input.requests}, actions)
		}
	}
	return blocks
}

func appendBlocks(blocks []block, template block, actions []*action.Action) []block {
	template.data, template.actionCount = action.AppendBlock(nil, actions), len(actions)
	_, size := action.MeasureBlock(template.data)
	if size <= maxBlockBytes || len(actions) == 1 {
		return append(blocks, template)
	}
	for part := range slices.Chunk(actions, max(1, len(actions)/(2*size/maxBlockBytes))) {
		blocks = appendBlocks(blocks, template, part)
	}
	return blocks
}
