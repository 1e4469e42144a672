# One network policy stalled the agents

- **Found:** A test on a real API server: 3,000 labels on 1,000 ports, 100,000 peers, a block with 25,000 exceptions, or a Calico selector with 2,000 negations gave no page within 40 to 60 s.
- **Cause:** Intersections and unions copied their operands for each element, each prefix of a block became an index entry, and nothing bounded the work.
- **Fix:** Constraints are merged in one pass, selectors are intersected by halves, unions are built once, and every operation charges a [meter](../object-limits.md). Another tenant's page came after 0.9, 1.4 and 1.8 s in the three shapes, on a loaded machine.
- **Test:** `TestLargeObjects`, `TestSelectorWithManyNegationsIsNotEvaluated`, `TestMutatedObjectHasBoundedCostAndAffectsOnlyItself`.
- **Cost:** The first shape is evaluated; the others page as lost coverage.
