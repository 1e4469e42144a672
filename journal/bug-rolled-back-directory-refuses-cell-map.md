# A rolled-back directory refused the later cell map

- **Found by** a developer (a model), as a lead. [Checking the sender of a cell map](bug-trial-restore-replaces-cell-map.md) caused it.
- **Symptom.** A cell got new addresses and a cluster, and the directory's disks were then rolled back in place. Both cells acknowledged that cluster for good.
- **Cause.** The directory took itself for complete, and looked for the sender only at the former addresses.
- **Fix.** If the cell does not answer there, the directory probes the servers in the offered map.
- **Test.** `TestRolledBackDirectoryTakesTheCellMapOfACellAtNewAddresses`.
- **Cost.** One more call for such an offer.
