# A node without its cell flags acknowledged another cell's actions

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** One node restarted without `--cell-map` and `--cell`. It acknowledged a violation of another cell's cluster, which never alerted.

**Cause.** Such a node refused actions only once the cell's copy of the directory had a record of some cluster. It gave no warning, and left the
clusters that had moved in out of its status.

**Fix.** Any stored layout or confirmation makes it refuse actions and queries about a cluster. Its status names the flags, and lists the clusters of
the stored cell name.

Another tester (a model) then found that such a node acknowledged `config apply --fleet`, which no cell kept. It refuses that too
(`TestNodeWithoutCellFlagsRefusesConfiguration`).

**Tests.** `TestNodeWithoutCellFlagsAcknowledgesNothingAndSaysSo`.

**Cost.** A cell that has been part of a fleet always needs its flags.
