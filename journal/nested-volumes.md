# Nested volumes

**Problem.** Volumes conflicted only under equal names, so a tenant with the export `/exports` could read another's `/exports/acme`, and that was `safe`.

| Option | Result |
|---|---|
| Each volume also holds the counter of every outer path | Two tenants below one export of the platform conflict with each other. That layout is the usual one of an NFS provisioner. |
| The agent charges an outer volume with each inner one | It misses an inner volume that was deleted with its data, which only the ledger remembers. One commit also restates every inner volume. |
| The ledger reads names as paths | Chosen. It needs no field, so it covers agents of release 0.2.0 too. |

The condition belongs to the outer volume. On the inner one, a tenant with a root export would open one condition for each volume below it, and no single exception could cover them.

An action visits the inner volumes only of an outer one that a tenant has held. The index of prefixes is built at every feature version, so that activation needs no rebuild, and is left out of the ledger's size, which must equal that of release 0.2.0.
