# Case is ignored under Kong (open)

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** `/API/v1` and the `ImplementationSpecific` path `/api/v1/app.js` raise `traffic-capture`. That Kong compares case was not checked against its source.
- **Cause:** `isCapturedBy` ignores case for every Ingress, because a scope does not name its controller.
- **Not attempted:** Carrying the controller in the match. Reading a path without `/~` as text could miss captures where Kong detects expressions without that prefix.
- **Test:** "paths under Kong differ in case" in `open-bug-verdicts.txt`.
