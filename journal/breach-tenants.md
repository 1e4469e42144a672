# The tenants of each breach

An alert had one list of affected tenants, and its evidence named only those of five holders. Incidents took the whole list, reports only the evidence, and a tenant's token guessed. So tenants saw foreign incidents and rules, and small ones missed their violations.

| Option | Outcome |
|---|---|
| Infer the tenants in each reader | Kept for alerts from before feature version 4. It cannot tell on which of two nodes a small holder is, or whom omitted subjects affect. |
| The full list in every item of evidence | Rejected without a run: each alert of a storm on one node would repeat up to 1,000 names for each counter. |
| The full list in each item, unless the alert is one breach | Chosen. The alerts of such a storm are unchanged. |

The ledger keeps one buffer of tenants for each item of evidence, and one for the omitted subjects of each rule. `omitted_evidence` has new fields, so the compact form of results has a second marker. The lists became [complete](bugs/lists-of-tenants-and-nodes-were-truncated.md) later.

`BenchmarkAlertStorm` of the ledger, three alternating runs on an overloaded machine: 5.0 to 6.1 µs of CPU time for each action before, and 5.4 to 6.9 µs after. It allocates 1% more bytes.
