# The first node of a grown cell served alone

**Found by:** an independent tester (a model).

**How it showed:** in a cell that grew from one node, that node led alone after its disk was lost or rolled back, and acknowledged actions
that its peers never got. The rewrite of the core had closed the first start with an empty disk, but not a reboot or a partition during the
catch-up that follows. With a disk from before the growth it exited, and advised a command line that splits the cell. A node that restarted
during its catch-up, after all founders had been replaced, never rejoined.

**Cause:** a log that is being replayed starts with the cell's first membership. A round took its voters from that, so it was complete
without any peer, and dropped the vote floor. The newest membership was kept in memory only.

**Fix:** the newest membership is stored. The only voter of a log needs the reports of that membership's voters and of `--peers`. An
unproven log of a cell of one asks its peers for 3 s before it is refused. A sole leader that hears of a later membership exits.

**Test:** `grown_cell_test.go` of package `replica`.

**Cost:** the node state has a new field. Speed: not measured.
