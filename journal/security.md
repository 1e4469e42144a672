# Credentials

A cell must be safe to expose, yet start on a laptop with no set-up. Credentials must change without a restart, because a
restart costs a catch-up.

## Tokens

| Option | Outcome |
|---|---|
| Client certificates | Rejected: awkward in a browser and with Prometheus, and revocation needs a list anyway |
| Signed tokens (JWT) | Rejected: revocation needs a list, and a leaked signing key grants everything |
| Hashed tokens in the control log | Rejected: a node without quorum or with an empty disk could not authenticate the operator who has to repair it, and the first token would need a second mechanism |
| Hashed tokens in a file | Chosen. The cost is that the operator copies the file to each node. |

Secrets have 130 random bits, so plain SHA-256 is enough. A password hash would add tens of milliseconds to each request.

An agent resumes from the status of its cluster, so a write token could not be write-only. Giving agents the role `read`
would have shown every cluster's alerts to every cluster. `/v1/status` therefore accepts any token and filters its reply.

A node that answers a fleet-wide request forwards the requester's token. The alternative, trusting a node certificate at the
API, would have made every node an administrator of every cell. The cost: a cell cannot resume a move by itself, only a
request can.

## Reloading

SIGHUP is awkward in a container, and file events have to follow the symbolic link that Kubernetes swaps. Reading four small
files each second and comparing their bytes has no such case. A certificate and its key are replaced one after the other, so
a reload can see a mismatched pair; it keeps the old pair and succeeds a second later.

`crypto/tls` has a callback for a server's whole configuration, but none for a client's authorities. The peer dialer verifies
in `VerifyConnection` instead. That cannot serve for calls between cells: `ConnectionState.ServerName` is empty for an IP
address, and an empty name turns host verification off. The peer dialer refuses an empty name, and clients of other cells
are rebuilt when the authorities change.

The first plan gave the transport a ready TLS listener and dialer. The accepting side could then not have tied the name in a
peer's hello to its certificate, so the transport takes two `tls.Config` values and checks the name in both directions.

## Browsers

Accepting curl's default `Content-Type` means that an HTML form can post actions without a preflight.
`http.CrossOriginProtection` refuses that. It does not stop a page whose own name resolves to 127.0.0.1, because that
request is same-origin, so a node without tokens also checks `Host`. Any IP address passes, since it cannot be rebound.

## Keeping it true

The role is a column of the route table. One test walks the table with a missing token, wrong tokens and each role. Another
compares the table with `x-role` in the OpenAPI file, so that a wrong role has to be written twice.
