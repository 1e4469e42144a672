# A list of incidents contradicted itself

**Found by** the history check of `TestFaults/LiveDamage-3`, in a run of CI, after the same commit had passed in another.

**Effect.** In one reply of `GET /v1/incidents?resolved=true`, a group counted 99 open members and 98 were listed as open. A resolved group could also be listed with open members.

**Cause.** [Streaming the list](incident-readers-exhaust-memory.md) kept only IDs, and read each incident when its line was written. A member resolved between its group's line and its own.

**Fix.** At its start, the list notes for each record whether it is open and has a group, and copies the open groups. That is 16 bytes for an incident, as its ID was. The fault test is unchanged.
Copying every incident at the start was rejected, since that is what let slow readers exhaust a node.

**Test.** `TestListHasTheOpenIncidentsAndGroupsOfOneMoment`, whose six cases failed before.

**Cost.** A slow reader keeps the records of its list alive after the tracker has forgotten them. Readers share those.
