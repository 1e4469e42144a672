# State of release 0.1.0 can hide a later violation (open)

**Found by** an independent tester (a model).

**How it showed.** Under 0.1.0 a pool's limit fell while it was idle, and devices were allocated. After the upgrade, a raise back to the old limit gave no
`capacity-inflated`. Under 0.1.0 a namespace that was reported as unprotected passed to another tenant. After the upgrade its first pod raised no alert.

**Cause.** 0.1.0 kept the old baseline and the mark of the namespace, and the migration copies both.

**Fix.** None is possible from the stored state. A limit that fell under live charges leaves the same record, and raising it again is correct, so lowering
every baseline would raise false alerts. The mark has no owner, so clearing it would repeat the alert of every namespace that never changed hands.
The baseline corrects itself once the counter is idle, and `findings` lists the namespace.

**Test.** `legacy_state_hides_violations.py` in `test/knownbugs`, an expected failure.
