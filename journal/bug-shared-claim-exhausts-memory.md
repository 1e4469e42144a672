# Releasing a widely listed claim many times exhausted memory

**Found by** an independent tester (a model).

**Symptom.** A claim that 20,000 pods list was released and allocated 6,000 times. Release 0.1.0 delayed other clusters by 30 s, and the rewritten node ran out of memory.

**Cause.** Each of those actions changes 20,000 conditions, and a batch buffered the changes of all its actions. Its size was bounded only in actions.

**Fix.** The router ends a batch before the next action once it has buffered 65,536 changes. No output depends on where a batch ends.
Dedicating a node that many tenants use had the same fault in the counter owners. The router bounds those by an estimate.
Each action still costs as much as the claim has pods, which now delays only its own cluster.

**Test.** `TestMemoryOfBatchDoesNotGrowWithItsActions`, `TestBatchOfDedicationsBoundsItsConditionChanges`.

**Cost.** Not measured.
