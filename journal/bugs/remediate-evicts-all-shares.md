# `remediate` evicted every pod of a shared device

**Found by** a tester.

**Effect.** After a pool shrank, the plan evicted five pods and called that smallest, although one other pod was enough.

**Cause.** On a pool's counter the oldest claim stands for a shared device, so the search took the device for the charge of one pod.

**Fix.** The charge has the pods of every claim that holds the device.

**Test.** The case "shared device and a lowered limit".

**Cost.** One listing of the pool's holders for each device, in the command's copy of the ledger.
