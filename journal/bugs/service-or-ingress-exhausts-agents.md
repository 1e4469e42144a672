# One Service or Ingress exhausted the agents' memory

- **Found:** A test on a real API server: 3,000 external addresses on 3,000 ports, or a class annotation of 200 KB with 2,000 paths, took both agents from 83 MiB to over 2 GiB.
- **Cause:** Each pair was an index entry, and each path's key had a copy of the class.
- **Fix:** The class is shortened once, and index entries count against the [limits](../object-limits.md). Keying by address alone was rejected: two tenants would then cause the same product in a function that no tenant pays for. The agents peaked at 111 and 93 MiB.
- **Test:** `TestLargeObjects`, `TestLargeObjectsOfOneTenantShareItsSlots`.
- **Cost:** A Service with over about 29,000 pairs is not fully checked, and pages.
