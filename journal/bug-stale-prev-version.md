# A low prev_version skipped versions silently

**Found by** an independent tester (a model).

**How it showed.** The chain ended at 3, and version 500 came with `prev_version` 0, Go's zero value. It was judged on the stale ledger, and versions 4 to 499 read `clear`.

**Cause.** An action linked if its `prev_version` was at most the end of the chain.

**Fix.** It links only if `prev_version` is that end, or no version lies between them. Otherwise it waits, is the source fault `stale-prev-version`, and the status asks for a
snapshot at once. Evaluating it and reporting a fault was rejected: its verdict would rest on a stale ledger, and one such line could move the chain beyond all real versions.
The replay of release 0.1.0's logs keeps the old rule.

**Test.** `TestPrevVersionBelowChainEndSkipsNoVersion`, and the model tests.

**Cost.** A source with sparse versions that never set `prev_version` must now set it. `source_faults` has a further kind.
