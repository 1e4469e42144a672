# `remediate` evicted a victim because of the alert of an ended breach

**Found by** a tester of the [fix for resized pods](remediate-evicts-victim-after-resize.md), with `--apply` on a real API server.

**Effect.** A pod had once over-committed its node, and fitted since. Another pod then over-committed it and was resized. The plan evicted the first as the offender.

**Cause.** A charge without an alert at its version was assumed to be older than every charge with one. The random histories ended no pod, so they could not show it.

**Fix.** It counts as older only if that alert lists it among its holders.

**Test.** The case "victim with the alert of an ended breach".

**Cost.** An alert lists five holders. If a resized pod is not among them, the plan can evict it with the role `unknown`.
