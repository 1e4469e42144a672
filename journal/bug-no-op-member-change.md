# A member change without effect did not cancel a delayed request

**Found by:** the authors of the membership code (models), who listed it as open.

**How it showed:** a `members remove` was delayed and given up. A later `members add` of the same node succeeded, because it was still a
member. The removal then applied.

**Cause:** a change without effect left the membership version as it was, so the delayed request still matched it.

**Fix:** such a request commits the same members under the next version, if it names the current one. A repetition with an older version
still succeeds without a change.

**Test:** `TestChangeWithoutEffectCancelsADelayedRequest`.

**Cost:** `membership_version` can rise without a change of members.
