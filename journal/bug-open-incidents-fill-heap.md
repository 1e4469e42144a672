# Incidents could fill the heap

**Found by** a developer (a model), from the growth of the tracker's state.

**How it showed.** Each of 63 clusters had a brief over-commit on 4,000 nodes. A node with `--memory-limit 512Mi` and almost empty ledgers passed 800 MiB, and refused nothing.

**Cause.** Members and delayed records are bounded only for each cluster, an incident can list 10,000 tenants, and admission counted none of this.

**Fix.** The tracker estimates the size of its records four times a second. What exceeds a sixteenth of `--memory-limit` counts against the ledgers' half at admission, so
actions that add objects get 429. With 1536Mi, the same load is refused at the 66th cluster, and the node peaks at 1,251 MiB. With 512Mi, a third of the documented minimum,
it is refused at the 22nd, and the node still peaks at 572 MiB. Each is one run.

Bounding the members instead was rejected: an incident that forgets a condition cannot tell when it is repaired, and absorbs later breaches.

**Test.** `TestIncidentsCountAgainstTheMemoryLimit`. It replaces an expected failure which required the tracker alone to stop growing, for more keys than a ledger emits.

**Cost.** Availability: delayed records expire only while their cluster is `current`, so a refused cell can need a higher `--memory-limit`. The incidents of actions that are
acknowledged already, as behind a gap, are not reserved, and can still exceed the limit.
`TestOpenBugIncidentsBehindGapsExceedTheMemoryLimit` is the expected failure: 32 clusters fill their gaps, and the records take 10.7 MiB under a limit of 8 MiB.

**A failed attempt** bounded the delayed records of the whole cell, with 32 reserved for each cluster. With a bound of 500 that test took 7.6 MiB, but the further breaches
paged as storms, although each had ended at once. The bound also cannot follow `--memory-limit`, which can differ between nodes that must keep equal states. The change was not kept.
