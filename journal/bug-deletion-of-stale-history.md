# Deleting a stale history deleted the live cluster

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Under 0.1.0 an edit of the cell map gave a cluster to another cell. After the upgrade the former cell warned of its history. `clusters delete` there destroyed the owner's ledger and verdicts, and kept the stale ones.
- **Cause.** The cell redirected before it looked for a local history.
- **Fix.** Such a cell refuses the deletion and names the owner. The command checks too, because its first request teaches the client the owner, so the addressed cell never gets the `DELETE`.
- **Test.** `TestDeletionAtACellWithAStaleHistoryIsRefused`.
- **Cost.** Up to two status requests for each deletion.
- **Remaining.** The stale history cannot be deleted, and still blocks a move to its cell. No code was tried for that. A Go client that knows the owner goes straight to it.
