# A backup was reported before its directory entry was durable

**Found by** a design review, and shown with `strace`.

**Cause.** `renameio` syncs the file and not its directory. Two copies of `replaceFile` relied on it, so a power loss could undo a backup, an export or the revocation of a token.

**Fix.** Both call `platform.ReplaceFile`, which syncs the directory.

**Test.** `platform`: `TestReplaceFileSyncsTheDirectoryAfterTheRename`. **Cost.** One more sync for each file.
