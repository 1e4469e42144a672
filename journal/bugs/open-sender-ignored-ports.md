# `network-exposed` ignored the ports of an open sender

- **Found:** The policy oracles. They counted it separately: 3,167 of 600,000 pairs of tenants under Cilium.
- **Showed:** A sender that could reach port 443 of every namespace paged a receiver that admitted only port 80.
- **Cause:** A sender whose rules name no label of the receiver counted as sending everything, because a grant from each to every receiver is quadratic.
- **Attempts:**
  - A query of senders for each set of admitted ports was rejected. Each query scans all namespaces, and tenants choose how many there are.
  - The answer to a query now groups the senders by their open connections, and the receiver intersects each group once. That is exact for labels too, and the oracles lost their tolerance.
  - With 64 exact groups, senders that differ only in their pods' labels would fill them. So 32 are exact, and the rest compare ports.
- **Test:** `testdata/scripts/limited-senders.txt`, `TestManyLimitedSendersAreComparedByPort`, the oracles; open: `TestOpenBugSenderBeyondTheGroupsUsesEveryPort`.
- **Cost:** A receiver spends at most a quarter of its ordinary limit on the groups, and takes the rest to connect. Where all other senders are confined or limited, a change of one evaluates the policies that admit everyone again, as that of a confined one does.
  `BenchmarkPolicyCommit`, which has no limited sender, took 0.13 to 0.16 ms for one policy before and 0.15 to 0.16 ms after, with equal allocations. One namespace took 0.7 to 1.1 ms and 1.0 to 1.9 ms, with 2 more allocations. Those are three alternating runs of 4 commits on an overloaded machine.
