# The HTTP server: bounded memory and many followers

## Request bodies

A request can be 32 MiB and is validated whole before anything is stored, so a hundred concurrent ones would need 3 GiB before
they are decoded.

| Option | Outcome |
|---|---|
| Limit the number of requests | Rejected: a limit that is safe for 32 MiB is far too low for single actions |
| Wait for buffer space | Rejected: a live action would queue behind bulk uploads, and the client has other nodes to try |
| Reserve the `Content-Length` | Rejected: four idle connections could claim the whole budget |
| Reserve as the buffer grows, and refuse with 429 | Chosen, with a part of the budget kept for small requests |

With 100 concurrent requests of 32 MB, a node accepted 2, refused 98 and peaked at 630 MiB resident. The same number of
requests that held only `{}` lines or empty binary records did not raise that peak.

That budget counted only encoded bytes. An empty selector is 2 bytes encoded and 48 decoded, so one request could take 768 MiB. Refusing actions that expand
too much would refuse valid input, and measuring after each action is too late, because one of 4 MiB can expand to over 100. The parser therefore reserves from
the same budget for every 64 KiB that it decodes. A request that needs more than 192 MiB by itself gets 413, so that its client does not retry it.

A server that replies and closes without reading the body resets the connection, and a client that writes before it reads
then never sees the 413 or 429. The node replies first and discards the body afterwards.

## Followers

A follower has a cursor into the store and no queue, and each alert is encoded once. What remained was one write for each
follower and cut. A follower now pauses after each write for a time that grows with the number of followers, which caps a
node at 40,000 such writes a second. An alert after a quiet time is not delayed.

`BenchmarkFeedFollowers`: 1,000 followers of one node, 100 alerts a second, three alternating runs. The cell and the followers
shared 8 vCPUs of an AMD EPYC machine.

| Version | p50, ms | p99, ms | Maximum, ms | Cores of the cell |
|---|---|---|---|---|
| One write for each cut | 17.9, 16.6, 15.7 | 59, 50, 39 | 124, 84, 91 | 2.81, 2.81, 2.64 |
| Paced | 20.0, 18.3, 17.1 | 40, 37, 37 | 66, 65, 65 | 2.43, 2.30, 2.37 |

Pacing was meant to trade latency for CPU. It cost 2 ms at the median, but shortened the tail.

## Unknown parameters

An ignored misspelling, such as `tennant=acme`, would return every tenant's alerts, so an unknown query parameter is an error.
The error lists the known ones, and the OpenAPI test compares that list with the file.
