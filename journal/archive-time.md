# Order and time in the archive

**Problem.** The archive ordered, split and expired by wall time. With no fault, 3 to 10 of about 7,000 violations were in no index period. After a clock was ten days ahead, a restore had 2 of 4 alerts. Two years ahead deleted 16 of 16 objects.

**Constraint.** Release 0.3.0 has written archives in directories by date, and they must restore. So the reader has to repair the order, whatever a writer adds.

| Question | Options | Choice |
|---|---|---|
| Which period has an entry? | Store each period's log positions in its index; start a timeline at each step of the clock; derive a monotonic time from the logs | The last. Positions in an index do not help `export --since`, or a query whose index is missing. A new timeline would hide all history after a step back by years, because the later timeline wins. |
| How late can an entry be? | Unbounded, as a paused proposer is; at least the previous cut; at least 2 s before it | 2 s. With none, the node, which knows no cuts, and the archive would date ordinary entries differently. The index waits that long. |
| What of a clock that was ahead? | A running maximum; a minimum from the future; matching each step back with a jump forward | Matching. The maximum dates ten days of actions at one instant. The minimum moves all history to 1970 when a clock is behind. Any unmatched step falls back to the maximum. |
| Where do the logs end? | List every day; one mutable head object; immutable markers | Markers. Listing 13 months takes about 17,000 requests, so only an archive without markers pays that. A mutable object can be set back by a stale leader, and Google Cloud Storage limits its rate of writes. |
| Which clock expires a day? | An `AgeClock` in the cursor; the count of days that have objects | The count. It has no state, so it also guards a restored cell, and its lag ends when an outage leaves the retention. |

None of the rejected options was built. The reasons come from working through the cases.

**Cost.** One more PUT for each segment, two more listings for each scan, and an index that is 2 s later.

A node's own replay [matches the stamps of its log](bugs/node-misdated-actions-after-a-clock-was-ahead.md) in the same way.
