# A node's filter omitted a conflict of UUIDs

**Found by** an independent tester (a model), on a real API server.

**Symptom.** One UUID was held under two device names. `findings`, `alerts` and `incidents` with `--node` omitted the `device-conflict`. So it was for shares that exceed its capacity.

**Cause.** The subject is the UUID, and its tracker does not know the nodes of pools.

**Fix.** The evidence reads the node of each holding pool from that pool's shard, which keeps it after the pool's deletion. One node is stated as `node`, and several as `nodes`.

**Test.** `TestNodeFilterMatchesPoolsThatShareUUID` in `internal/engine/ledger` fails without the fix.

**Cost.** The router waits for the shards when it reports such a subject. No format changes. Alerts that were stored earlier keep their evidence without a node.
