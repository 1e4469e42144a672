# An API server with a round trip of 280 ms kept agents from connecting

**Found by** an independent tester (a model), on real processes.

**How it showed.** A new agent exited at its start. After an outage of 8 s a running one never resumed, and 51 of 51 violations had no page.

**Cause.** The discovery of the readable kinds made over 100 consecutive round trips under one timeout of 30 s.

**Fix.** It probes all kinds at once, between two readings of pods. Those bound every other reading, so a kind in another etcd is still refused.
At 300 ms the tester's run then missed 0 of 13 violations. The agent resumed 24 s after the outage, because its load still reads one kind after another.

**Test.** `TestDiscoveryProbesAllKindsAtOnce` in `internal/source/kube/apiserver`.

**Cost.** The same requests come as one burst every 15 s.
