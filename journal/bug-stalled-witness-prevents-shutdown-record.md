# A short stall of the witness prevented the shutdown record

- **Found by** the developer who repeated the end-to-end tests while random nodes got SIGSTOP for up to 0.3 s.
- **Symptom.** One node of three was dead, and a second got SIGTERM and rebooted. The cell then waited for the dead node, although it promises to continue. `TestRebootWhileAPeerIsDown` hung in 5 of 12 such runs, and in none without stalls. Nothing was lost.
- **Cause.** A stopping node waits until the dead voter has been silent for a second. It gave up, without a record, at the first tick of that second in which its majority was not connected. A few missed heartbeats were enough.
- **Fix.** It keeps waiting while it has heard a majority within the last second. The conditions of the record and the limit of the whole shutdown are unchanged.
- **Test.** `TestShutdownRecordOutlastsAStallOfItsWitness` fails without the fix. The unchanged end-to-end test then passed in 100 of 100 runs with the same stalls.
- **Cost.** A node that stops just after it has lost its majority, such as the last one of a cell, takes up to a second longer.
