# After a clock was ahead, the index omitted violations

**Found by** a design review, and shown with a clock 60 s ahead for 10 s: `report --archive` lacked a later violation.

**Cause.** The writer indexed times that only the clock had claimed, and never wrote a period again.

**Fix.** A replay [corrects the times](../archive-time.md) of the segments between the jump and its correction. Each index has the last sequence that it knew, and the writer deletes and rewrites those that a later correction concerns.

Nothing shows which periods of release 0.3.0 are wrong, from this cause or the dropped entries. So their names mark them as outdated, a query for violations replays them, and the writer rebuilds them. `usage` still reads them until then, because a replay of months takes days.

**Tests.** `simulation`: `TestIndexFollowsAClockThatWasAhead`, `TestOutdatedIndexIsReplayedAndRebuilt`. **Cost.** One more listing of the day's segments for each period, and one core of a follower until the rebuild ends.
