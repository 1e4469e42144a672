# A line feed in an annotation crashed every agent

- **Found:** A test on a real API server: a pod with a KubeVirt owner and a GUID that ends in a line feed panicked both agents, and again at each start. Volcano's group annotation did the same.
- **Cause:** `keepValues` joined a tenant's texts with line feeds and split them again, so the pod published and withdrew its value in turn, and the mapper panicked at the cycle. KAI's retained PodGroup was joined with slashes in the same way.
- **Fix:** `joinValues` escapes the separator, and leaves other text as 0.3.0 stored it. A cycle or a panic now makes only its object a gap ([design](../object-limits.md)). Both hold at every feature version. The next page came after 1.1 s.
- **Test:** `TestLargeObjects` ("line feed…"), `TestFaultyAdapterAffectsOnlyItsObject`.
- **Cost:** None.
