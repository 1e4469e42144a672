//go:build invariants || faults

package ledger

import "sync/atomic"

var shardHook atomic.Pointer[func(cluster string, shard int)]

// SetShardHook makes every ledger of the process call hook before one of its tenant shards applies operations. A hook
// that blocks pauses that shard. nil removes the hook. Release builds do not have this function.
func SetShardHook(hook func(cluster string, shard int)) { shardHook.Store(&hook) }

// runShardHook calls the hook for each shard that a worker serves.
func (p *pipeline) runShardHook(worker int) {
	if hook := shardHook.Load(); hook != nil && *hook != nil {
		for shard := worker; shard < p.shardCount; shard += len(p.work.owners) {
			(*hook)(*p.clusterName, shard)
		}
	}
}
