# A shared field manager turned a scheduler's over-commit into a warning

**Found** by a test on a real API server, in which the scheduler and the kubelet wrote under one name, as a single binary can.

**Cause.** A pod counted as placed by admission if one manager had both its start time and its condition `PodScheduled`. A scheduler's `Unschedulable` under that name gives the same entry.

**Fix.** That manager must be `kubelet`.

**Test.** "scheduler and kubelet share a field manager" of `TestScripts` in `internal/source/kube/adapters`.

**Cost.** With a shared name, a pod that admission has placed can alert as critical, as in 0.3.0.
