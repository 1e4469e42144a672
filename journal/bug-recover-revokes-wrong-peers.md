# `recover` revoked the only copy, and kept a peer with another history

**Found by:** an independent tester (a model), and a review of the documents (by a model).

**How it showed:** on an intact node, `recover` lost an acknowledged action, because the peer that had answered had lost its disk. In a cell
of five it kept a connected peer with a full disk, whose committed entries then made healthy nodes panic.

**Cause:** the override counted every report alike, revoked only unreachable peers, and dropped all vote floors.

**Fix:** an intact node refuses the override while a peer reports lost writes. A peer that answers no probe is awaited even if it sends
heartbeats. Every member without a report, or with a log beyond the remaining voters', is revoked. The floors are lowered to the highest
remaining log, not dropped.

**Test:** `forced_recovery_test.go` of package `replica`.

**Cost:** with two damaged nodes of three, `recover` must run on both, the emptied one first.
