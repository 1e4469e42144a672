package ingest

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// Limits and defaults of Routing.
const (
	DefaultShardCount       = 4
	DefaultShardsPerCluster = 2
	MaxShardCount           = 64
)

// Routing assigns actions to tenant logs. Shards count from 1, as their Raft groups do.
// A cluster uses ShardsPerCluster consecutive shards, so that a stalled shard delays only some clusters. If
// ShardsPerCluster divides ShardCount, the others share no shard with them, and never queue behind their backlog.
type Routing struct {
	ShardCount       int `json:"shard_count"`
	ShardsPerCluster int `json:"shards_per_cluster"`
}

// Validate checks that both counts are in range.
func (r Routing) Validate() error {
	if r.ShardCount < 1 || r.ShardCount > MaxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", r.ShardCount, MaxShardCount)
	}
	if r.ShardsPerCluster < 1 || r.ShardsPerCluster > r.ShardCount {
		return fmt.Errorf("shards per cluster is %d, expected 1 to the shard count %d", r.ShardsPerCluster, r.ShardCount)
	}
	return nil
}

// SelectShard returns the shard of the actions of cluster whose Action.ShardKey is shardKey.
func (r Routing) SelectShard(cluster, shardKey string) int {
	return r.selectShardFrom(r.locateCluster(cluster), shardKey)
}

func (r Routing) selectShardFrom(first int, shardKey string) int {
	return r.getShard(first, int(xxh3.HashString(shardKey)%uint64(r.ShardsPerCluster)))
}

// ListShards returns every shard that SelectShard can return for cluster.
func (r Routing) ListShards(cluster string) []int {
	shards := make([]int, r.ShardsPerCluster)
	for offset := range shards {
		shards[offset] = r.getShard(r.locateCluster(cluster), offset)
	}
	return shards
}

// locateCluster returns the position of the first shard of cluster.
func (r Routing) locateCluster(cluster string) int {
	return int(xxh3.HashString(cluster)%uint64(r.ShardCount)) * r.ShardsPerCluster
}

func (r Routing) getShard(first, offset int) int { return 1 + (first+offset)%r.ShardCount }
