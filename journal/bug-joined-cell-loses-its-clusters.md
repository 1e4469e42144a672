# A running cell lost its clusters when it joined a fleet

- **Found by** an independent tester (a model).
- **Symptom.** After `cells add`, or while one cell of a first cell map was down, another cell accepted the clusters without their ledgers, and violations raised no alert.
- **Cause.** A cell with clusters routed by its file until it reached the directory, and `cells add` ignored the added cell's clusters.
- **Fix.** Until then a cell accepts only clusters that it has, and redirects none if the file misroutes one of them. The directory records the clusters of each cell that joins,
  before that cell registers. `cells add` refuses a name that the fleet has.
- **Tests.** `TestFirstCellMapMovesNoClusterWhileACellIsDown`, `TestAddedCellKeepsItsClusters`.
- **Cost.** During an upgrade of a fleet from 0.1.0, a new cluster gets 503 until all cells are upgraded.
