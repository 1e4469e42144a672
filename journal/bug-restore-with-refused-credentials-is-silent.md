# A real restore with refused credentials paged nobody

- **Found by** an independent tester (a model). [Taking 401 for a refusal](bug-secured-trial-restore-pages.md) caused it.
- **Symptom.** A cell was restored at its own addresses with a revoked fleet token. Its clusters stayed unchecked, and it sent no page.
- **Cause.** The directory gives such a cell the same reply as a trial on an unlisted host, and the cell asked nobody else.
- **Fix.** `/readyz`, which needs no token, has a digest of the instance. A restored cell probes its cell's listed servers. Refused credentials do not silence one that finds itself there.
- **Test.** `TestRestoredCellWithRefusedCredentialsPagesOnlyAtItsServers`.
- **Cost.** Two fields of `/readyz`. Each failed synchronization of an unconfirmed restore takes up to 2 s longer.
- **Limits.** With refused credentials the cell knows only the servers in its backup and its file. A real restore on addresses that neither lists stays silent, and a trial
  on listed addresses pages if the real cell answers at none.

## A restore at unlisted addresses (open)

A trial on a host that cannot reach the real cell has the same backup, file and replies as this restore: the directory refuses its credentials, and no listed server answers.
Whatever makes one page makes the other page, so no fix is possible without a statement by the operator, which the file already is. The status warns of the refused credentials,
the fleet's status is `unchecked`, and the cell's watchdog stays silent, which pages. `TestOpenBugRestoreAtUnlistedServersWithRefusedCredentialsIsSilent` is the expected failure.
