# The agent exited when its snapshot exceeded the ledger limit

**Found by** a benchmark with 700,000 pods.

**How it showed.** The cell answered 413, and the agent exited, at each start.

**Cause.** Every status that the client does not retry ended the agent.

**Fix.** The agent repeats such a batch each second, logs the refusal, and puts it in the lease's note. It buffers later commits, and continues once the limit is raised.

**Test.** `TestAgentOutlastsALimitThatRefusesItsSnapshot` in `internal/source/agent`.

**Cost.** One refused request a second.
