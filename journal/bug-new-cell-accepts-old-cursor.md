# A cell that formed anew accepted a cursor of the cell that it replaced

**Found by:** an independent tester (a model).

**How it showed:** after all disks were emptied, a reader with `after=5` and generation 0 got 200, and missed five of six new alerts.

**Cause:** every feed started with generation 0.

**Fix:** the first published result starts a generation, from the low 32 bits of its control entry's time in microseconds. That is a
function of the log, so every node and every replay agree. A feed that has alerts of release 0.1.0 keeps generation 0, and its cursors.

**Test:** `TestCellFormedFromEmptyDisksRefusesOldCursor`. Tests that assumed generation 0 now take it from the first alert.

**Cost:** every alert of a new cell has `generation`, up to 24 bytes, and every fleet cursor has the suffix. A fleet cursor that is
written by hand needs it too.

An independent tester (a model) showed that a cell without alerts that is upgraded from an unreleased build between 0.1.0 and this fix can
give its nodes different generations, since the first result after each node's checkpoint differs. A reader then gets 409 at a failover.
An upgrade from 0.1.0 is not affected, so no migration was written.

**Still open:** a reader that sends `after` without a generation (`cursor_without_generation_skips_alerts.py`). Its request is the same
whether the cursor is lost or valid, and a restored cell does not know how far the lost feed went. Two options were considered and not
built: refusing such requests stops every client of release 0.1.0 at its first reconnection, and a jump in `seq` breaks the promise of no gaps.

What remained is taken up in [requests-and-their-history.md](requests-and-their-history.md).
