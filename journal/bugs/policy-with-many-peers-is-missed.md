# A plain policy of 2 KiB was not evaluated

- **Found:** A test on a real API server: a rule with 30 ports and 37 peers, of which the last was another tenant, raised no alert.
- **Cause:** Each pair of a peer and a port was a box, and an intersection ended at 1,024.
- **Fix:** A box has a set of ports, so numbered ports multiply nothing. Named ports still do, up to 16,384 boxes, after which a tenant's policy is beyond its [limit](../object-limits.md). Approximating it instead kept other tenants' incidents open. The policy raised `network-exposed`, and the oracles agree on 2,000 sets.
- **Test:** `TestLargeObjects` ("ports do not multiply peers", "named ports drop no peer").
- **Cost:** Needs feature version 4.
