# An added Alertmanager got open incidents under other labels

- **Found by** a test with clustered Alertmanagers, in which the receiver's labels changed before an instance was added.
- **Symptom.** Each open incident paged again under another group key.
- **Cause.** Former labels were kept for each URL, and a new URL took the present ones.
- **Fix.** A new URL takes each incident's labels from the receiver's other or former URLs.
- **Test.** `TestAddedInstanceGetsAnOpenIncidentUnderItsFirstLabels`.
