# The race detector crashed in a test of the client

- **Found by** CI, once.
- **Symptom.** `TestBacklogCrossesASlowLink` ended with SIGSEGV on a system stack inside its `synctest` bubble, with no Go frame.
- **Likely cause.** The timers of a bubble share one context of the race detector, and a goroutine that receives from an expired timer runs it on its own thread. With Go 1.26.8, a bubble of eight goroutines that only sleep and receive from `time.After(0)` crashed in 13 of 200 runs on 32 threads, and in 0 of 200 on one. No test of this project crashed again in repeated runs.
- **Fix.** The test runs with `GOMAXPROCS` 1. Its workload and its limit, which is in virtual time, are unchanged. The bubbles of the load generator, the agent and the prover also have several goroutines with timers, so `test/bubble` does the same for them in a race build.
- **Cost.** Those goroutines no longer run in parallel under the race detector, which still reports their unordered accesses.
