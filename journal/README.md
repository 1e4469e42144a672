# Design journal

Each top-level file records one design decision: the problem, every attempt with its numbers, and the choice. The [manual](../docs/README.md) describes the product as it is today.

## Decisions

- [Scopes, sign-in and service accounts](access.md)
- [Action encodings](action-encodings.md)
- [The vocabulary for GPU clouds](action-vocabulary.md)
- [The hedges of 10,000 agents](agent-hedges.md)
- [Kubernetes agent: memory](agent-memory.md)
- [What an alert costs in a step](alert-evaluation.md)
- [What an alert costs every node](alert-cost.md)
- [Alert storms](alert-storms.md)
- [The archive](archive.md)
- [Order and time in the archive](archive-time.md)
- [The tenants of each breach](breach-tenants.md)
- [The load generator as an instrument](load-generator.md)
- [Limits for one object and one tenant](object-limits.md)
- [Failing over a lost cell](failover.md)
- [The writer's identity](audit-stream.md)
- [Authority as a grant with a term](authority.md)
- [Moving clusters off an overloaded cell](automatic-balancing.md)
- [Backfill after status 410](backfill.md)
- [Backlogs, a hot cluster and `check` on the cluster state machines](backlog-speed.md)
- [A bad release on a busy host](busy-host.md)
- [Latency of the live nodes during a catch-up](catch-up-latency.md)
- [Catch-up: replay or checkpoint](catch-up.md)
- [Several cells, and moving a cluster](cells.md)
- [One checkpoint file for each cluster](checkpoints.md)
- [The client: batching, hedging and following the feed](client.md)
- [One state machine for each cluster](cluster-state-machines.md)
- [Steps, files and write-once blocks](cluster-steps.md)
- [Errors of the command line](command-line.md)
- [Checkpoints hold only steps that a majority has verified](confirmed-checkpoints.md)
- [From tenant logs to published verdicts](cut-pipeline.md)
- [What the cell cannot know: lost entries, late writes and unevaluated input](data-loss-and-late-writes.md)
- [Which node delivers](delivery-failover.md)
- [A replicated directory](directory.md)
- [Failover and needless elections](elections.md)
- [The etcd source uses one member at a time](etcd-members.md)
- [From log block to verdict store](evaluator-speed.md)
- [A custom kind that fails is a coverage gap](failed-custom-kinds.md)
- [The fault suite](fault-suite.md)
- [Opening feature version 3](feature-version-activation.md)
- [Limits across clusters](fleet-limits.md)
- [One page for a release in many clusters](groups-across-clusters.md)
- [Growing a fleet to 6,000 clusters](growing-a-fleet.md)
- [Node faults in cells at full load](faults-at-full-load.md)
- [Past holders and usage](history.md)
- [An index of the archive, and reports](archive-index.md)
- [A hot standby, and changes of the mapping without a lost window](hot-standby.md)
- [The HTTP server: bounded memory and many followers](http-server.md)
- [The cost of incidents](incident-cost.md)
- [Incidents and delivery](incidents-and-delivery.md)
- [From the socket to the ledger](ingest-speed.md)
- [Other clusters during a snapshot, an alert storm or a long gap](isolation.md)
- [Charges that a source cannot state](kept-charges.md)
- [Kubernetes agent: adapters that read other objects](kubernetes-adapters.md)
- [Kubernetes agent: one chain from any number of agents](kubernetes-determinism.md)
- [Kubernetes agent: removing wrong verdicts](kubernetes-false-alerts.md)
- [Kubernetes agent: proving commit order](kubernetes-ordering.md)
- [Kubernetes agent: the cost of a republish](kubernetes-republish.md)
- [Latency, CPU time and throughput of the cluster state machines](latency.md)
- [History that is fetched after a node is ready](lazy-history.md)
- [Finding newly admitted tenants](ledger-exposure.md)
- [Linear cost in the ledger, and what the conditions cost](ledger-linear-cost.md)
- [What sharding a ledger buys](ledger-sharding.md)
- [Speed of the ledger](ledger-speed.md)
- [Ledger state, checkpoints and evidence](ledger-state.md)
- [The log](log-design.md)
- [Log bytes an action](log-size.md)
- [10,000 clusters on one event loop](many-clusters.md)
- [Keeping acknowledged input within memory](memory-admission.md)
- [Migration from release 0.1.0](migration.md)
- [Minimizing a recording, and filters that cannot hide what is unchecked](release-gate.md)
- [Shortening the pause of a move](move-pause.md)
- [Nested volumes](nested-volumes.md)
- [The names of one storage](storage-names.md)
- [Network policies as ordered tiers](network-policy-tiers.md)
- [Policy oracles](policy-oracles.md)
- [The ledger outside the Go heap](off-heap-ledger.md)
- [One configuration for a fleet](one-fleet-configuration.md)
- [Recording commits during an outage of the cell](outage-recording.md)
- [Outages that one process knows](outages-outside-the-log.md)
- [Admission under overload](overload.md)
- [Rules and counters in the configuration](own-rules.md)
- [Pages across a replacement](pages-across-a-replacement.md)
- [Pages as a function of the control log](pages-from-the-log.md)
- [Partitions, device IDs and fabrics](partitions-and-fabrics.md)
- [Peer transport](peer-transport.md)
- [Recovery from an old or empty disk](recovery-protocol.md)
- [Rebooting a node while a peer is down](recovery-with-a-peer-down.md)
- [Plans and reports from a copy of the ledger](remediation.md)
- [Breaches of unknown duration](replayed-breaches.md)
- [Requests that do not name their history](requests-and-their-history.md)
- [Connections and retries during a stall](retry-storm.md)
- [Kubernetes agent: the revision proof](revision-proof.md)
- [One value for each rule, and conditions that are kept incrementally](rule-registry.md)
- [Adapters for GPU schedulers and queues](scheduler-adapters.md)
- [Credentials](security.md)
- [Deterministic simulation](simulation.md)
- [The simulator and its ground truth](simulator.md)
- [Evaluation on every node, or on the leader and one standby](standby-evaluation.md)
- [Ten times the fleet on one cell](ten-times-the-fleet.md)
- [Why memory grew with uptime](long-runs.md)
- [A cell on separate machines: top throughput and latency](throughput.md)
- [Services, routes, taints and stranded allocations](traffic-capture.md)
- [Moving a cluster with a two-phase commit](two-phase-moves.md)
- [Uncertain verdicts](uncertain-verdicts.md)
- [Storing verdicts and alerts](verdict-store.md)
- [The version chain and its waiting actions](version-chain.md)
- [What `clear`, `within` and a list leave out](what-clear-leaves-out.md)
- [Where the time goes](where-the-time-goes.md)
- [Timeouts between distant nodes](wide-area-cells.md)

## Studies

These are reviews and measurements. The patches beside them hold designs that were built and not chosen.

- [The baseline](studies/baseline.md)
- [Figures of earlier builds](studies/earlier-figures.md)
- [Review of the core](studies/core-review.md)
- [What the correctness fixes cost in speed](studies/cost-of-correctness-fixes.md)
- [Design review of the cell](studies/design-review-cell.md)
- [Review of the code after the rewrite](studies/design-review-code.md)
- [Design review: interfaces](studies/design-review-interfaces.md)
- [Showing that a regression test fails on release 0.1.0](studies/faults-of-release-0.1.0.md)
- [A live run beside real kubelets](studies/kubelets-live.md)
- [An independent check of the Kubernetes adapters](studies/kubernetes-review.md)
- [Comparison with OPA](studies/opa-comparison.md)
- [A second reading of the start-up protocol and of moves](studies/protocol-review.md)
- [Faults on separate machines](studies/separate-machine-faults.md)
- [Stateful trace tests](studies/trace-tests.md)
- [The whole path under faults](studies/whole-path.md)
- [What the fixes of feature version 4 cost the main job](studies/cost-of-feature-version-4.md)

## Bugs

Each file in [bugs](bugs) says how one bug was found, what caused it and what was changed. These have the notes up to release 0.3.0, by area:

- [Bugs of several cells](bugs/fleet.md)
- [Bugs of ingest and clients](bugs/ingest.md)
- [Bugs of the Kubernetes checks](bugs/kubernetes-checks.md)
- [Bugs of the Kubernetes source](bugs/kubernetes-source.md)
- [Bugs of the ledger](bugs/ledger.md)
- [Bugs of nodes and replication](bugs/nodes.md)
- [Other bugs](bugs/other.md)
- [Bugs of incidents and pages](bugs/pages.md)
- [Bugs of the commands, the console and the feed](bugs/readers.md)
- [Bugs of backups and restores](bugs/restores.md)
- [Bugs of tests and benchmarks](bugs/tests.md)
- [Bugs of upgrades](bugs/upgrades.md)
