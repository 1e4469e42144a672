# One dropped HTTP/2 connection stopped all pages

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A proxy in front of an HTTPS Alertmanager stopped passing the bytes of its open connection. No page arrived for 20 minutes,
although new connections worked.

**Cause.** The timeout of a request resets only its stream. The connection stayed in the pool, and nothing checked its health.

**Fix.** A silent HTTP/2 connection is pinged after 7 s, and closed after 7 s more. A timeout also closes the idle connections.

**Tests.** `TestDroppedHTTP2ConnectionIsReplaced`.

**Cost.** One ping every 7 s on an idle connection, and new connections after a timeout.
