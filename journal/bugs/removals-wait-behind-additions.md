# A full ledger refused the removals that came with additions

**Found by** a tester (a model), whose deletion of pods freed nothing.

**Cause.** Admission reserved the additions of a request and ignored its removals. A source sends in version order, so nearly every request has some addition.

| Option | Outcome |
|---|---|
| Subtract the removals from the reservation | Admission cannot read the ledger. Removals of absent objects would take it to its stop, where acknowledged actions become a lost window. |
| **A reserve for requests with at least as many removals as additions** | Chosen. The worst case still fits below the stop. |

**Fix.** Such a request may use a further twentieth of both limits. A ledger stops at `limits.ledger_bytes` itself, so other requests are now refused at 95% of that.

**Still open.** Removals in a later request than one with mostly additions. No limit can admit every such backlog, since its peak must be evaluated. [The proof](two-histories-with-one-input.md) has the details.

**Tests.** `TestFullLedgerAdmitsAdditionsThatComeWithRemovals`, `TestOpenBugRemovalsWaitBehindARefusedRequest`.

**Cost.** One counter in the loop that already estimates each action.
