# The race detector crashed in a test of the client

- **Found by** CI, once.
- **Symptom.** `TestBacklogCrossesASlowLink` ended with SIGSEGV on a system stack inside its `synctest` bubble, with no Go frame.
- **Likely cause.** The timers of a bubble share one context of the race detector, and this test has many that expire together on several threads. That is from reading the runtime; the crash was not reproduced.
- **Fix.** The test runs with `GOMAXPROCS` 1. Its workload and its limit, which is in virtual time, are unchanged.
- **Cost.** Its goroutines no longer run in parallel.
