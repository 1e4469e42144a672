# The quorum of one idle log made a stalled cell read as ready

- **Found by** a test with real processes in which four of five nodes reach only a hub whose logs are behind.
- **Symptom.** Nothing was acknowledged, but every node reported `quorum` and `ready`.
- **Cause.** The proof of any group counted, and the hub led an action log without traffic.
- **Fix.** The status and `/readyz` need the proof of the control log. Admission still takes that of any group, so an election in the control log refuses no action.
- **Test.** `TestNodeWithoutAControlLeaderReportsNoQuorum`.
- The stall itself has [its own fix](hub-with-a-stale-log.md).
