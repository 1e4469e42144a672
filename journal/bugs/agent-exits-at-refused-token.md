# One node with an outdated token file ended both agents

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node missed a rotation of the token, and answered first after an outage of the cell. Both agents exited with their buffers, and 57 of 57 violations became a lost window.

**Cause.** Status 401 ended the agent, although it depends on one node's file and clock.

**Fix.** Once the cell has accepted an agent, that retries 401 and 403 as it does an outage. A new agent still exits, so that a wrong token is reported. It no longer takes a 401 for a cell without own counters.

**Test.** `TestRefusedTokenEndsOnlyAnAgentThatWasNeverAccepted` in `internal/source/agent`.

**Cost.** An agent whose token is revoked keeps running, is not ready, and logs the refusal every 30 s.
