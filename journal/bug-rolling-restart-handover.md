# A rolling restart stopped the last node without a handover

**Found by:** an independent tester (a model).

**How it showed:** with `--election-timeout 3s`, nothing was acknowledged for 3.5 s after a SIGTERM.

**Cause:** a successor had to be ready for three election timeouts, and the transfer waited for a tick, but a stopping node waits for 500
ms.

**Fix:** a node that drains starts its transfers at once, to any peer that is ready and has caught up.

**Test:** `TestDrainHandsOverToPeersThatHaveJustRestarted`.

**Cost:** none known.

**A later report,** of one missed handover in 11 runs, did not repeat in 60 stops of real nodes on a busy machine, or in 660 simulated ones, all with `--election-timeout 3s`. Its cause is unknown.
