# A checkpoint download hung, or was repeated

**Found by:** an independent tester (a model).

**How it showed:** a returning node waited without end for a peer whose disk hung, and the cell acknowledged nothing. Under load, a slow
download ran three times.

**Cause:** each reply that the peer was preparing counted as progress. Only the source kept its log during a download, so the leader
truncated past the checkpoint.

**Fix:** a peer that reports a slow disk is chosen last, and a preparation that delivers nothing for 10 s fails. A node that downloads asks
all peers to truncate no log until it has caught up, for at most 15 minutes and only while their disks are not nearly full.

**Test:** `TestDownloadAvoidsAPeerWithAHungDisk`, `TestLeaderKeepsItsLogDuringASlowDownload`.

**Cost:** two fields in the node report. The logs can exceed `--history-size` during a catch-up.
