# A cell of one hid a proven rollback

**Found by:** an independent tester (a model).

**How it showed:** release 0.1.0 served on and reused `seq` although the restart proof showed lost writes. After the rewrite of the core the
node waited, but after 2 s its status named no reason, and `plimsoll recover` said that it was not waiting.

**Cause:** evidence of a loss expires unless rounds keep completing, and only a peer's answer evaluated a round.

**Fix:** a node without peers evaluates its round at each tick. It reports `lost-writes`, also after a reboot, until the disk is put back, a
backup is restored or the loss is accepted.

**Test:** `TestCellOfOneReportsProvenRollback`.

**Cost:** none known.
