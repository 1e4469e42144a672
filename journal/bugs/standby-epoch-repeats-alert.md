# A standby that started an epoch during an outage repeated an alert

**Found by** an independent tester (a model), on real processes.

**How it showed.** The holder and the cell failed within 0.5 s of an alert. The standby lacked a permission, and the violation alerted as `eu-1:202` and `eu-1@2:202`.

**Cause.** The standby started its epoch at the stored cursor, which was behind what the cell had evaluated.

**Fix.** At the takeover it compares that revision with the cell's status. If the cell is ahead, it builds the epoch again from there, out of the store or the recording. With a full recording it keeps its buffer, because a repeated alert is better than a lost one.

**Test.** `TestEpochOfStandbyRepeatsNoAlertOfHolder` in `internal/source/agent`.

**Cost.** One more load in that case.
