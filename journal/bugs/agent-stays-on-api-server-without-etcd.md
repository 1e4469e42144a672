# Agents stayed on an API server that had lost its etcd member

**Found by** an independent tester (a model), on real processes.

**How it showed.** In a stacked control plane one etcd member died. Nothing paged for 45 s, and after a compaction all 71 to 79 violations of a run were a lost window.

**Cause.** Only a failed HTTP/2 ping closed a connection. That API server answers pings, so every retry used it again.

**Fix.** A request without response headers for 500 ms, or with status 401, 429 or 5xx, starts a check: a consistent list on the present connection and, 500 ms later, on a new one. If only the new one answers, it replaces the former. The same run then missed 0 of 66 violations, and the slowest page took 4.2 s.

**Rejected without a run.** Closing the connection at each timeout would abort every long list of an overloaded control plane, so a load might never end.

**Test.** `TestConnectionToServerWithoutEtcdIsReplaced` and `TestConnectionIsKeptIfNoOtherServerAnswers` in `internal/source/kube/apiserver`.

**Cost.** While requests are slow, a few small lists and at most one TLS handshake a second.
