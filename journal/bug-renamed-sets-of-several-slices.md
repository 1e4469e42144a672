# Renaming the counter sets of several slices resurrected capacity

**Found by** a model, in an earlier review. It was a known issue with an expected-failure script.

**How it showed.** A driver replaced both slices of a pool, renamed their counter sets and omitted a held device. 120Gi of 80Gi was `safe`.

**Cause.** The ledger infers a rename from a `put_pool` that lacks the old counter and moves a known device to the new one. While the pool was incomplete the agent listed both sets.

**Fix.** The agent drops any old set as soon as a newer generation lists one of its devices. It did so only for reused set names. A driver that deletes its slices first is covered by
[the pool's former costs](bug-rename-with-unit-drops-charge.md). A first attempt stated every incomplete pool partially instead, which kept the devices of a missing slice known. It was not landed.

**Test.** `TestScripts/incomplete-pools` in `internal/source/kube/adapters`.

**Cost.** The other devices of a dropped set are unknown until a slice of the new generation lists them.
