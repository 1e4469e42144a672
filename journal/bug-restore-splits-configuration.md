# A restored cell showed one configuration and evaluated another

**Found by** an independent tester (a model).

**How it showed.** A backup overlapped a `config apply` of an exception. The restored cell showed the earlier configuration, and called over-commits `safe`.
The next `config apply` succeeded and changed nothing.

**Cause.** A backup freezes the control state before it reads the ends of the action logs, so those had a later revision. The highest revision wins
there, and the restored control log used that number again. A forced recovery can leave the logs in the same state.

**Fix.** Before it records a data loss, the control log repeats its configuration until no action log has a higher revision, or another configuration
under the same one. No node is ready until every action log has the revision of that record.

**Test.** `TestRestoredCellEvaluatesUnderTheConfigurationThatItShows`. The tester's script passes.

**Cost.** Such a restore takes one commit longer for each lost revision. The control state stores the revision of each data loss.
