# A closed `cluster-unchecked` incident paged again within a second

**Found by** an independent tester (a model).

**How it showed.** An operator closed the incident of a cluster whose source was down, and got a second page.

**Cause.** The review looked only for an open incident.

**Fix.** The cluster remembers the closure until it is `current`, retired or deleted. Another epoch, version or reason pages again: a tester showed that a first version hid those.

**Test.** `TestClosedUncheckedIncidentPagesAgainOnlyForANewFault`.

**Cost.** The field `closed_unchecked` in the tracker's state.

**Still open,** found by an independent tester (a model): the closure records the fault as it was at the opening. If its version or reason has changed since, it pages once more.
No fix was tried. `TestOpenBugClosedIncidentOfAChangedFaultPagesAgain` is the expected failure.
