# A directory store published partial objects

**Found by** a failover test with a full tmpfs, and by a review with `strace`.

**Symptom.** A full volume got empty segments under their final names, and the failover refused them as damaged. A power loss could do the same.

**Cause.** gocloud's `fileblob` renames its temporary file even after a failed write, and the store synced the file only after that.

**Fix.** The directory store no longer uses `fileblob`. `platform.ReplaceFile` writes, syncs, renames and syncs the directory. A checkpoint always writes its first part, which syncs the entries of parts whose writer died after its rename.

**Test.** `bucket`: `TestFailedWriteLeavesNoObject`. **Cost.** The same number of syncs. A checkpoint writes one part of at most 8 MiB that it might have read instead.
