# Leaders that were elected through a relay stepped down at once

**Found** by a test of five nodes around a [hub with stale logs](hub-with-a-stale-log.md) that lacked 100,000 actions. Alerts took 3.2 to 3.5 s at p99, with three or four leaders for each group.

**Cause.** A relayed link is impaired, so each new leader stepped down for the hub, which could not win without the entries.

**Fix.** A leader that uses a relay does not step down, and transfers its group once the hub has caught up. Stepping down only after that catch-up was tried first: another spoke then won the election, and stepped down too.

**Test.** `TestRelayedLeaderStaysUntilTheHubHasItsEntries` in `internal/cell/node`.

**Cost.** None.
