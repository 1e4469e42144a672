# `restore` ignored the first SIGINT or SIGTERM

**Found by:** an independent tester (a model), as a lead.

**How it showed:** `restore -` on a stalled pipe kept running after the signal.

**Cause:** `main` turns the first signal into the cancellation of a context, which `restore` does not use.

**Fix:** `restore` resets both signals to their default action. A node already refuses an unfinished restore, which can be run again.

**Test:** `TestRestoreFromAStalledPipeEndsOnSignal`.

**Cost:** none.
