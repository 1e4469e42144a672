# One release of a claim alerted at each restart of an init container

**Found by** an independent tester (a model).

**How it showed.** A claim was released under a running init container, which then failed three times. The finding cleared in each back-off, and each restart raised a critical alert.

**Cause.** `isWaitingForClaims` read only the present state of each container, so a pod in `Init:CrashLoopBackOff` counted as never started, and its bind dropped the claim.

**Fix.** A container with a terminated `lastState` has started.

**Test.** "claim is released under an init container that keeps restarting" in the adapters' `replaced-claim.txt`.

**Cost.** None.
