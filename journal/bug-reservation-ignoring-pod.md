# A Koordinator pod that ignores Reservations is checked against a new counter (open)

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The first such pod of a node is `safe` on a card whose limit was raised under its holders, and only an `unknown-device` on a held card that the Device omits.
Its binding also pages again for another card's standing over-commit.

**Cause.** Such a pod charges only the counter `koordinator-pods`, which begins with it. That has no baseline, retained limit or incident.

**Fix.** None was built. The ledger keeps a baseline or an omitted limit only under a charge, so every pod would have to charge both counters, and each ordinary over-commit would have two conditions.

**Test.** Two expected failures, "pod that ignores reservations", in `internal/source/kube/adapters/testdata/open-bugs.txt`. That of the repeated page is in `open-activation-bugs.txt`.
