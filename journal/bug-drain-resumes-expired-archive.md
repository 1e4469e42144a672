# A cell could not be drained after an interrupted drain

- **Found by** an independent tester (a model).
- **Symptom.** A drain was killed while it copied the alerts, and was undone. Once retention had passed the copied part, each further drain failed with 410.
- **Cause.** The copy resumed at the end of the partial archive.
- **Fix.** After a 410 it starts at the oldest retained alert, and the blocks before the gap count as expired.
- **Test.** `TestDrainResumesAnArchiveThatRetentionHasOvertaken`.
- **Cost.** One optional field each of an archive and of its command. The hidden blocks stay on disk until the archive expires.
