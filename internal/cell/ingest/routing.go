package ingest

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
)

// The default and the limit of Routing.ShardCount.
const (
	DefaultShardCount = 4
	MaxShardCount     = 64
)

// Routing assigns whole clusters to action logs, which are also called shards. They count from 1, as their Raft
// groups do. One log orders all input of a cluster, so nodes agree on its steps without a further commit.
type Routing struct {
	ShardCount int
}

// Validate checks that the count is in range.
func (r Routing) Validate() error {
	if r.ShardCount < 1 || r.ShardCount > MaxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", r.ShardCount, MaxShardCount)
	}
	return nil
}

// SelectShard returns the shard of cluster, which is the same for all its epochs.
func (r Routing) SelectShard(cluster string) int {
	name, _ := action.SplitEpoch(cluster)
	return 1 + int(xxh3.HashString(name)%uint64(r.ShardCount))
}
