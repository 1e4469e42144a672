# Edits of named ports and pod labels in egress rules evaluate every receiver

**Found by** a tester of the summaries for ports, with real processes. It is open.

**Symptom.** 2,000 tenants send to port 443 and admit 9090. After 200 edits of one tenant's egress, another's page took 13 s and 16 s for a named port, 18 s for the pod label of a rule without ports, and 1.1 s for a port number that nobody admits. The machine was loaded, and GOMAXPROCS was 2.

**Cause.** Both kinds of rule intersect the ports of every receiver, and the key of the sender's group changes with each edit.

**Not attempted.** Keying a group by its intersection with the query's ports might help for names, but not for labels.

**Test.** `TestOpenBugEgressToAnAdmittedPortEvaluatesEveryReceiver` has both triggers, and the known issue names them.
