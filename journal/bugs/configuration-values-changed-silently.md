# A zero became the default, and an alias had the type of its anchor

**Found by** a newcomer's trial (a model).

**How it showed.** `alert_age: 0s` meant 90 days. An alias of an `expires` date became the label value `2027-03-01T00:00:00Z`.

**Cause.** The fields use 0 for "absent". The decoder rewrote the anchor's node in place, once.

**Fix.** A duration or size of 0 is refused. Stored configurations omit zeros, so they still load. The decoder converts an anchor again for each field that refers to it.

**Test.** `TestValueThatWouldBeMisreadIsRefusedWithItsLine` and `TestVariantReadsLikeItsCleanFile` in `internal/config`.
