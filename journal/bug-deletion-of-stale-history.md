# Deleting a stale history deleted the live cluster (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Under 0.1.0 an edit of the cell map gave a cluster to another cell. After the upgrade the former cell warned of its history. `clusters delete` there destroyed the owner's ledger and verdicts, and kept the stale ones.
- **Cause.** The cell redirected before it looked for a local history.
- **Code was tried, but is not included.** Such a cell refuses the deletion and names the owner. The command checks too, because its first request teaches the client the owner, so the addressed cell never gets the `DELETE`.
  The tester's script passed with that change. It missed the deadline for product code.
- **Test.** `delete_of_stale_copy_deletes_live_cluster.py` in `test/knownbugs` is the expected failure.
