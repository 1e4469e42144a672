# With TLS and tokens, a directory that had lost an added cell refused its call

- **Found by** an independent tester (a model).
- **Symptom.** After the directory's disks were rolled back to before a `cells add`, it and the added cell both acknowledged one cluster, without end.
- **Cause.** The added cell's certificate was for no host of the cell map, so it could not offer its later map.
- **Fix.** The directory also accepts the certificates of a cell that only its file lists. `cells add` has checked that file, and a drained cell stays in the map as removed.
- **Test.** `TestRolledBackSecuredDirectoryLearnsAnAddedCell`.
- **Cost.** If the directory restarts between the edit of its file and `cells add`, the new hosts are admins there before the command.
- **Open.** With a file from before the addition, nothing tells the added cell from another holder of a certificate. Accepting its map would let any such holder take over the fleet, and stopping
  a cell that gets 401 would let one wrong token end all its checking. A restart with the edited file ends it. `TestOpenBugEmptySecuredDirectoryWithAStaleFileRefusesAnAddedCell` is the expected failure.
