# A cursor from before a restore skipped alerts without an error

**Found by:** a review of the documents (by a model); an independent tester (a model) reproduced it.

**How it showed:** after a restore or `recover`, the feed used `seq` again. A reader whose cursor the new feed had already passed got 200,
and missed alerts. A backup under load also carries input that is not published yet, whose alerts returned with another `seq` and
`raised_at`, and nothing marked them as raised anew.

**Cause:** a cursor named no history.

**Fix:** the record of a data loss starts a generation of the feed, and no result is proposed before it. Alerts carry `generation`. The Go
client's followers and the fleet's cursor send it back, and a cursor of lost history gets 409. A jump in `seq` was rejected, because `seq`
is promised to have no gaps. So a program that stores only `seq` is not protected until it stores `generation` too. A loss that is no
restore also pages, as `data-loss`.

**Test:** `TestCursorOfLostHistoryIsRefused`, `TestCarriedInputAlertsInANewGeneration`, `TestRecoveryPagesAndRestoreDoesNot`.

**Cost:** a new field in alerts after a loss, a new header, and a suffix in fleet cursors.
