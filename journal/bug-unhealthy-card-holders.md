# An unhealthy card misses a Reservation, and blames an earlier pod (open)

**Found by** an independent tester (a model), on a real API server.

| Symptom | Cause |
|---|---|
| A card fails under its holder in a lost window, and the snapshot is a false `unknown-device`. | The failure adds a second holder, which a snapshot cannot mark as `existing`. |
| A Reservation takes a failed card without an alert. | Only pods get that holder. |

**Fix.** None was built. A snapshot does not show whether the binding or the failure came first, so exempting the holder would hide a binding in the lost window.
Giving Reservations that holder would extend the false alert to them.

**Test.** The expected failures "card fails unobserved under its holder" and "reservation takes an unhealthy card" in `internal/source/kube/adapters/testdata/open-bugs.txt`.
