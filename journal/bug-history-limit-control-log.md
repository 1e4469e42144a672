# `--history-size` left out the control log

**Found by:** an independent tester (a model).

**How it showed:** with a limit of 64 MiB and 1.2 million alerts, the log took 766 MiB.

**Cause:** the volume that decides when checkpoints are written and expire counted only the action logs, and alerts are in the control log.

**Fix:** the volume includes the applied control entries.

**Test:** `TestLogVolumeIncludesTheControlLog`.

**Cost:** under many alerts, checkpoints come sooner and the history is shorter. Not measured.
