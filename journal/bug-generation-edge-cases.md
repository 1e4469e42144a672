# A restore stopped a filtered follower, and a drained cell accepted a lost cursor

**Found by:** an independent tester (a model).

**How it showed:** a filtered follower exited with 409 after a restore that had lost only another cluster's alerts; the feed's generation
had introduced that. After a restored cell was drained, a fleet cursor of its lost history skipped alerts without a notice.

**Cause:** a follower's cursor is the scanned position, which can lie in lost history although its last match does not. The archive was read
without the cursor's generation.

**Fix:** after a 409 for a position, the follower resumes at its last match. A read of an archive first compares the cursor's generation
with that of the archived alert. A cursor beyond the archive's end is not detected.

**Test:** `TestFollowerResumesAtItsLastMatchAfterALostPosition`, `TestArchiveRefusesACursorOfLostHistory`.

**Cost:** one more request for each removed cell in a fleet cursor.
