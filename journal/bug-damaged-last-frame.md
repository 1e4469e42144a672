# A cell of one dropped a damaged last frame silently

**Found by:** a review of the documents (by a model); an independent tester (a model) reproduced it.

**How it showed:** after a flipped bit or a zeroed block at the end of the log, and a reboot, acknowledged actions were gone with no error.

**Cause:** an invalid last frame looks like a torn write, and the restart proof does not outlive a reboot.

**Fix:** the only voter syncs its record count to `log/SYNCED` after each frame and before it acknowledges. A shorter log is damage, and the
node stops with an error. A trailer in the segment was rejected, because it shares a block with the frame.

**Test:** `TestCellOfOneRefusesADamagedLastFrame`.

**Cost:** a cell of one syncs twice for each write; not measured. Larger cells are unaffected.
