# Five nodes elected no leader when they reached only a hub with stale logs

**Found by** a tester, with partial partitions between real processes.

**Effect.** Nothing was acknowledged until the partition ended, although one node exchanged messages with all four peers.

**Cause.** Only the hub could collect a majority, its peers refused its shorter log, and only a leader sends entries.

**Options.** The hub could copy a peer's log, but that changes a Raft log outside Raft, and needs a safety argument of its own. A relay needs none, since the network may already delay and duplicate messages.

**Fix.** After 2 s without a leader, the hub relays its peers' envelopes. They elect a leader, which catches the hub up. A relayed link is impaired, so the existing rules move the groups to the hub, and the relay ends.

**Cost.** One comparison for each envelope. A cell of three never relays.

**Test.** `TestHubWithAStaleLogCatchesUpAndLeads`.
