# A move to a cell with shorter retention deleted verdicts

**Found by** an independent tester (a model).

**How it showed.** `cells move` succeeded although the target's `verdict_age` was below the age of the cluster's verdicts. A violating window then read `unchecked`.

**Cause.** `checkTargetSettings` did not compare retention, so a move deleted what `config apply` deletes only with `--allow-deletion`.

**Fix.** The move is refused if the target's `verdict_age` is shorter, or if its `verdict_bytes` is lower and below the verdicts of both cells together.

**Test.** `TestMoveIsRefusedIfTheTargetRetainsFewerVerdicts`.

**Cost.** Such a move is refused also if this cluster's verdicts are recent or small enough. `GET /v1/moves/{cluster}` has three more fields.
