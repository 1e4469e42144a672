# A directory restored at new addresses forked the cell map

- **Found by** an independent tester (a model).
- **Symptom.** After `cells add` while another cell was down, two cells kept different layouts under one revision, and one redirected to the old addresses.
- **Cause.** The edit took the next revision without all copies, and the merge compared only revisions. So a later copy replaced the new addresses, and an earlier one lost its edits.
- **Fix.** Until it is complete, the directory records whose servers it has set and the newest copy that it includes. It merges any later copy with those servers, under a revision above both.
- **Test.** `TestDirectoryRestoredAtNewAddressesMergesTheCellMapOfACellThatWasDown`.
- **Cost.** The fields `restored_servers` and `replaced_revision`.
