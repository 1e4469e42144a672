# A move was accepted although the target could page for no incident

- **Found by** the tester of the operator's tools.
- **Symptom.** A standing page resolved as `moved` and opened nowhere, and `cluster-unchecked` reached nobody.
- **Cause.** The comparison of receivers counted a webhook in mode `alerts`, and omitted the incidents about checking.
- **Open.** A guard was written and passed its tests, but too late to be included. No attempt failed.
- **Test.** The expected failure `move_to_cell_without_incident_receiver.py`.
