# `alerts --fleet` exited 0 while a cluster was unchecked

Found by an independent tester (a model).

**Symptom.** The manual promises exit code 3 if something is unchecked. With a gap in a cluster the command exited 0.

**Cause.** It counted only cells that could not be read.

**Fix.** After the list it reads the fleet's status, names each selected cluster that is unchecked, and exits with 3.

**Test.** `TestFleetAlertsExitWith3WhileClusterHasGap`.

**Cost.** One status request to every cell. Not measured.
