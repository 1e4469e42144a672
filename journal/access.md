# Scopes, sign-in and service accounts

## The problem

In a trial as a GPU cloud's operator, every reader saw all 3,500 tenants with a token that never expired, nobody could tell who had applied a
configuration, and each cluster needed a copied secret.

## Scopes

| Option | Result |
|---|---|
| Force the existing `tenant` filter | Rejected unbuilt. An over-commit concerns two tenants, and its alert names both in the summary, the change, the actor and the holders. |
| Remove known tenant names from the text | Rejected unbuilt. Namespaces, pods and actors name a tenant without containing its name. |
| Rebuild each document from listed fields, and write the summary again | Chosen. A new field of an alert, finding, incident or status is withheld until someone lists it. |

A route refuses a scope unless it is listed, and the functions that write JSON withhold a type without a projection. Holders and usage are filtered by row and not
rebuilt, since a withheld field on uncertainty would make them wrong.

These leaks were not in the first design:

- The subject of `foreign-claim` belongs to the offender, but its `claim` is the victim's. The test over the conformance cases found it.
- The cursor of a page of findings is the encoded subject of its last finding. An offset would lose findings when the list changes, so a page now runs to the end of its cluster if that subject is withheld.
- The fleet's view remembers each cell's clusters for an outage. A scoped request would have replaced that list for administrators, and an administrator's list would have reached a tenant.
- The console suggests similar tenant names for a misspelled one, and the filters on actor and node confirm a guess. Filters now apply to the reduced document.
- The token file had its keys sorted, so a copy that ended after `sha256` was a valid token without `tenants`. The digest is now last.

Omitting the counts of findings from a tenant's status would read as all-clear, and the cluster's counts would alarm it about others. So they are counted for each request,
which scans the findings of its clusters. That was not measured with many findings. After 500 ms the cluster's counts stand, which are never too low. An index by tenant in the ledger would remove the scan.

Release 0.2.0 decodes the token file strictly. Its binary refused a file with each of `tenants`, `expires` and the `clusters` of a read token, so no second format was needed.

## Signed tokens

Sessions in the control log would cost a commit for each sign-in, and would not reach other cells. So the provider's ID token is the bearer token, and the client keeps the state of the flow.
The node redeems the code, which keeps the console's `connect-src 'self'` and needs no CORS at the provider.

`RemoteKeySet` of go-oidc keeps its keys only in memory, and fetches whenever no cached key verifies a token. A node that restarted during an outage of the issuer would stop ingest. So the node has its own
set, stored in the data directory and with a minimum interval between fetches, and go-oidc does discovery and verification.

`BenchmarkVerify`, ES256, three runs on a shared machine with a load average above 100, so only the ratios mean much:

| Path | Time |
|---|---|
| Checking the signature | 175 to 214 µs |
| A request with a cached token | 5.4 to 6.4 µs, when the token was still hashed twice |
| A frame of an open stream | 75 to 82 ns |

Most clusters have the same issuer name, so the audience selects the binding. TokenReview would detect a deleted pod, but needs a credential for each cluster and ties ingest to each API server.

## The history of changes

An author in the entry that configures the cell would be atomic, but covers one kind of write, and in a fleet that entry is a copy which the leader proposes. One state machine with an entry before
each write and an outcome after it covers every route for two commits. Its cost is the outcome `unknown` after a failure in between.

## Found by using a tenant's token

| Fault | Cause | Fix |
|---|---|---|
| The reply's own check of the scope did not run on any route with a query limit. Those handlers select their records themselves, except that of the window. | The limit wraps the writer, and the check looked only at the outermost one. | It unwraps the writer. |
| A tenant saw the name `own-birch-off` in a window, `host-access/birch-prod` in the status, and `own-birch-on` in the counts of an unreachable cell. | Names of rules were taken for fixed text, but an operator names an own rule, and a source names the scope of a gap. | They read `own` and `withheld`, as in a report. |
| On a node of 40 tenants, the alert of one with a small pod read "a subject that is not shown", and its state was unknown. | Evidence names the five largest holders, and only the alert lists all tenants. | If the alert is one breach, its tenants belong to all its evidence. |
| On a node of 1,200 tenants, the last one by name had no finding, and its `status --exit-code` was 0. | A finding lists the first 1,000 tenants. | A full list stands for every later name too. Alerts are indexed by the listed tenants, so they remain a known issue. |
