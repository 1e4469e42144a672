# A download after a short absence

**Found by** the [run of ten cells](../growing-a-fleet.md#ten-cells-with-automatic-balancing): a node that was down for 5 s downloaded 1.9 GB. [One such cell](../faults-at-full-load.md) did so after two of three kills.

**Cause.** The lag was the distance from the node's own checkpoint to a peer's. At 300,000 actions/s that passes the threshold whenever the peer's is 30 s newer, although the node's own log has all but 5 s of it.
One node replayed for 18 s, and then threw that away for the download.

**Fix.** At its start, a node estimates from the size of its logs how many actions they have. Only what a peer has beyond that is lag.
Copying only the changed files would gain nothing, since every cluster changes within a second.

**Test.** `TestShortAbsenceCostsNoDownloadHoweverOldTheCheckpointIs`.

**Cost.** The node reads `state.json` once more at its start. A replay can take longer than a download would have; it costs the peers nothing, and the node's log counts for the majority meanwhile.
