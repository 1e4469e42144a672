# A closed `cluster-unchecked` incident paged again within a second

**Found by** an independent tester (a model).

**How it showed.** An operator closed the incident of a cluster whose source was down, and got a second page.

**Cause.** The review looked only for an open incident.

**Fix.** The cluster remembers the closure until it is `current`, retired or deleted. Another epoch, version or reason pages again: a tester showed that a first version hid those.

**Test.** `TestClosedUncheckedIncidentPagesAgainOnlyForANewFault`.

**Cost.** The field `closed_unchecked` in the tracker's state.

**A remainder,** found by an independent tester (a model): the closure recorded the fault as it was at the opening. If its version or reason had changed since, it paged once more.
The node that takes the request now adds the cluster's unchecked epochs from its status (`TestClosureCoversTheFaultAsItIsAtTheClosure`).
That costs the optional fields `unchecked` in the command and `unchecked_at_closure` in the state. Earlier commands lack the first, and replay unchanged.

**A routine move** of such a cluster paged too, as another tester (a model) found: `moving` is a new reason, and the delay counted from the first fault.
After a closure, a move now restarts the delay (`TestOnlyALongMovePagesAfterAClosure`). A further fault just after the move pages that much later.
