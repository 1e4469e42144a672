# A failover's temporary instance acknowledged with one disk

**Found** by a review of [the failover](../failover.md). If the command was killed, a source that keeps nothing lost up to 2 s of acknowledged actions.

**Cause.** The instance acknowledged after its local commit, and its disk ends with the command.

**Fix.** It uploads between the commit and the acknowledgement. Concurrent batches share an upload.

**Test.** `TestTemporaryInstanceAcknowledgesOnlyArchivedActions` in `test/cells`.

**Cost.** During a failover, an acknowledgement takes one or two uploads longer, and fails while the store is down.
