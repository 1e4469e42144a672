# State of release 0.1.0 can hide a later violation (open)

**Found by** an independent tester (a model).

**How it showed.** Under 0.1.0 a pool's limit fell while it was idle, and devices were allocated. After the upgrade, a raise back to the old limit gave no
`capacity-inflated`. Under 0.1.0 a namespace that was reported as unprotected passed to another tenant. After the upgrade its first pod raised no alert.

**Cause.** 0.1.0 kept the old baseline and the mark of the namespace, and the migration copies both.

**Fix.** None is possible from the stored state. A limit that fell under live charges leaves the same record, and raising it again is correct, so lowering
every baseline would raise false alerts. The mark has no owner, so clearing it would repeat the alert of every namespace that never changed hands.
The baseline corrects itself once the counter is idle, and `findings` lists the namespace.

**Test.** `legacy_state_hides_violations.py` in `test/knownbugs`, an expected failure.

## Further cases

Another independent tester (a model) ran cases of `test/kubernetes/testdata/cases` with an upgrade in the middle. No fix was attempted. The cause is
inferred: `migrate/ledgerv2` copies what 0.1.0 recorded, and the new agent's snapshot does not replace what a holder has frozen.

| Case | Under 0.1.0 | After the upgrade | What cannot be known |
|---|---|---|---|
| `adopted-pod-on-node-dedicated-to-another-tenant` | A namespace with pods got its first tenant label | The pods keep no tenant, so dedicating their node to another tenant is `safe`. The old `namespace-takeover` incident stays open. | Whether the namespace's present tenant was its first, which adopted the pods, or a later one that took it over |
| `added-slice-with-same-counter-set-name-drops-frozen-charge` | A second slice reused a counter set's name | 120Gi of 80Gi is `safe` | Which slice's set a charge under the earlier name belongs to |
| `safe-counter-set-name-becomes-unique-again` | The same | A false critical `counter-overcommit` | The same |
| `renamed-gpu-is-allocated-to-second-tenant` | A held GPU was renamed | A second allocation of it is `safe` | Which present device the held name was: the API server no longer lists that name |
| `safe-large-counter-is-clamped` (no control run) | A charge of 10P was clamped | A false critical `counter-overcommit` | The charge at the allocation: every larger amount was stored as the same one |

The stored ledger and a snapshot both show only the present, and each missing fact is about the past. Deriving the charges and tenants again from the snapshot
would mend these cases. It would also erase every frozen charge and tenant that rightly differs from the present objects, and so hide the violations that freezing
exists to catch. Each case concerns pods or claims from before the upgrade.

**Test.** `legacy_pod_keeps_no_tenant.py` in `test/knownbugs` is an expected failure for the first case. The others have none.

A narrower repair of the first case was considered, and not implemented: adopting each pod without a tenant into its namespace's present owner at the upgrade.
It is right if that owner was the first. After a takeover it gives the first tenant's pods to the second and clears a true `namespace-takeover`, and both histories leave the same `pod` and namespace records.
