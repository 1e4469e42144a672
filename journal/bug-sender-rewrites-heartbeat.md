# `Sender.Add` replaced a heartbeat's time and dropped its identity

**Found by** an independent tester (a model), by reading the code.

**Symptom.** A heartbeat that was delayed before it reached `Add` or `plimsoll send` looked new to the cell. One from another cluster of the same name was not refused. Either could keep a cluster `current`.

**Cause.** The sender kept only the cluster and the version, and built a new heartbeat.

**Fix.** It keeps the time and the identity, and sets the present time only if there is none.

**Test.** `TestSenderKeepsTimeAndIdentityOfAddedHeartbeat` in `client`, which fails without the fix.

**Cost.** None known.
