# An open `release-in-use` incident kept other claims from paging at the upgrade

**Found by** an independent tester (a model).

**How it showed.** A first snapshot under release 0.1.0 had an `unallocated-claim`, and another claim was released in use. The upgrade opened no incident for the first.

**Cause.** The conversion counted every `unallocated-claim` finding as paged by that incident.

**Fix.** It compares the claim, unless the old incident has unlisted subjects.

**Test.** `TestIncidentOfAReleaseHidesNoFindingOfAnotherClaim`.

**Cost.** A release under an exception of `release-in-use` pages once at the upgrade, as it already did without such an incident (`TestOpenBugExceptedReleasePagesAtTheUpgrade`). The old ledger does not tell it from a claim that was never allocated.

**A failed attempt** let an exception of `release-in-use` suppress the finding at the upgrade. That ended the page, but a first snapshot's pod whose claim was never allocated
then did not page either. One page too many is the lesser fault, so the change was not kept.
