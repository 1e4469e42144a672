# A client of a joining cell took the fleet's cell map, which lacked that cell

- **Found by** a developer (a model), while fixing [the redirects of such a cell](bug-joining-cell-redirects-reads.md).
- **Symptom.** Before `cells add`, a client of several clusters learned the file's cell map. When the joining cell then stopped answering, the default cell acknowledged its cluster without the ledger.
- **Cause.** The client asked the directory for a newer map, and took it for its higher revision.
- **Fix.** While it has only a file's map, it takes one that lacks a cell of that only from its own servers.
- **Test.** `TestClientOfAJoiningCellTakesNoCellMapWithoutIt`.
- **Cost.** Until `cells add`, that client waits with a cluster whose owner is not in the file.
