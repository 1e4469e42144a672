# The console misreported moved and retired clusters

Found by an independent tester (a model).

**Symptom.** In 0.1.0 the page of another cell's cluster, of a new epoch and of a retired cluster was green. The rewrite had ended that, but it did not
name the owning cell, listed the findings of a retired cluster as "None", and answered the alert link of a moved incident with "not found".

**Cause.** A script cannot read the body of a redirect. Retired clusters are left out of the counts. The alert page searched only its own cell.

**Fix.** Views answer 421 with the owner's name. An empty list says that the cluster is retired. The alert page asks the other cells, with the reader's token.

**Tests.** `TestConsoleViewsOfMovedCluster`, `TestRetiredClusterHasNoEmptyListOfFindings`.

**Cost.** Each refresh of the page of an alert that the cell lacks sends one request to every cell. Not measured.
