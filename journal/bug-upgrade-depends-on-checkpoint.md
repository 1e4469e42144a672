# The upgrade from 0.1.0 gave nodes different ledgers

**Found by** an independent tester (a model).

**How it showed.** Under 0.1.0 a pod listed a claim that was not live, one node wrote a checkpoint, and a snapshot then stated the claim. After the upgrade
that node had a false finding, and the pod's `unbind` was disputed.

**Cause.** Loading an old checkpoint marks each listed claim that is not live as released. A legacy snapshot does not end the mark, and the reset at the
conversion only added marks. So the ledger depended on the checkpoint from which its node had replayed.

**Fix.** The reset first removes all marks. No legacy verdict reads the mark of a live claim.

**Test.** `TestResetConditionsDoesNotDependOnAnEarlierReset`. The tester's script passes, and so do four seeds of its random upgrade, of which one had failed.

**Cost.** None.
