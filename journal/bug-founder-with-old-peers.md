# The first node of a grown cell served alone with an old disk and its old `--peers`

**Found by:** an independent tester (a model).

**How it showed:** with a disk from before the growth and only itself in `--peers`, the node led at once, and could acknowledge actions
until a peer reached it. It then exited, and those actions were lost.

**Cause:** a recovery round without known peers was complete immediately.

**Fix:** such a round lasts 2 s. The other members send their membership to a member that they do not hear, so the node learns of them,
starts a round that needs their reports, and rejoins.

**Test:** `TestFounderWithOldDiskAndOldPeersWaitsForTheGrownCell`.

**Cost:** a cell of one with `--peers` starts 2 s later after a reboot. A process restart with a restart proof does not wait.

**Still open:** no peer reaches the node within 2 s (`TestOpenBugIsolatedFounderWithOldDiskServesAlone`), or it has no `--peers` at all.
Its disk, flags and messages then equal those of a rebooted cell of one, which has to serve, so no rule on that node can tell them apart.
