# Connections without a token could lock out every client

**Found by** a review of the manual's caveats (a model).

**How it showed.** At the limit of connections a node accepted no further one, whoever held them. Requests that got 401 kept a connection open.

**Cause.** The limit did not distinguish connections.

**Fix.** When a client waits at the limit, the node closes the oldest connection that is at least 1 s old and has had no authenticated request. A limit for each address was rejected without a run, because agents behind one proxy share theirs.

**Test.** `TestConnectionsWithoutATokenCannotLockOutOthers` in `internal/cell/server`.

**Cost.** One mutex acquisition for each request. The holder of a token can still use up the connections.
