# A move changed a cluster's settings without a word

**Found by** a review of the documents (by a model).

**How it showed.** A move to a cell with other ratios, exceptions or rule modes, or with no receiver, succeeded. The cluster then gets other verdicts,
or pages nobody.

**Cause.** Each cell has its own configuration, and only the manual said to copy it.

**Fix.** Before the fence, the source compares digests of the settings that apply to the cluster, and refuses with the names of the fields that
differ. Receivers may differ, but the target needs one if the source has one. A fleet with one configuration is not compared.

Another tester (a model) then showed that filters by severity or rule, and `limits.ledger_bytes`, were left out. Both are now compared.

**Tests.** `TestMoveIsRefusedIfTheTargetHasOtherSettings`.

**Cost.** A move, rebalance or drain between cells whose settings differ on purpose needs them equal for that cluster first.
