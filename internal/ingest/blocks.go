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
	requests []*Request
}

// buildBlocks routes and encodes the actions of requests.
func buildBlocks(routing Routing, requests []*Request) []block {
	type shardInput struct {
		actions  []*action.Action
		requests []*Request
	}
	inputs := make([]shardInput, routing.ShardCount+1)
	cluster, firstShard := "", 0
	for _, current := range requests {
		for index := range current.actions {
			routed := &current.actions[index]
			if routed.Cluster != cluster {
				cluster, firstShard = routed.Cluster, routing.locateCluster(routed.Cluster)
			}
			input := &inputs[routing.selectShardFrom(firstShard, routed.ShardKey())]
			if input.actions == nil {
				input.actions = make([]*action.Action, 0, min(len(current.actions), maxBlockActions))
			}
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
