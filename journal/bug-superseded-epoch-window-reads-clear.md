# A superseded epoch's window read `clear` above its checked version

**Found by** an independent tester (a model).

**How it showed.** After a later epoch had taken the ledger, action 100 linked to version 1 of the earlier one. The status had `checked_version` 1, but the window from 2 to 99 read `clear`.

**Cause.** The window query compared with the end of the chain, which still moves in a superseded epoch.

**Fix.** The query, the export and the status use one function for the checked version.

**Test.** `TestWindowAboveCheckedVersionOfSupersededEpochIsUnchecked` in `internal/engine/cluster`.

**Cost.** None.
