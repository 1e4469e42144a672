# The key in a backup could stop every cell

**Found** by a review. A reader of a backup or of the archive could sign a later term, and send it to any public route.

**Cause.** The signature was the only check of a term.

**Fix.** A cell with tokens takes a term only with a token that permits writes, or with a certificate from the nodes' authority. The certificate need not be of a listed host, because a replaced instance does not know its successor's. Encrypting the key was not built: a restore would then need a secret that no backup has.

**Test.** `TestKeyOfABackupStopsACellOnlyWithAWritersCredentials` in `test/cells`.

**Cost.** A reader's request no longer stops a replaced instance. A writer who also has a backup still can stop a cell.
