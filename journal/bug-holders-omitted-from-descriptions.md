# Descriptions omitted or understated holders

Found by an independent tester (a model).

**Symptom.** The alert of a snapshot named none of its claims. A claim with three devices of 20Gi had 20Gi at risk. `release-in-use` showed a pod as granted at version 0.

**Cause.** Every holder with the alert's version was dropped, although the change names at most one. Equal lines were merged. The version 0 of a pod that
only lists a claim was printed as an action, and findings dropped such pods.

**Fix.** A holder is dropped only if it is the single one that an action other than a snapshot added. Lines of one subject are all kept, with the device if
a claim has several. A holder without a version, as in alerts that 0.1.0 stored, reads "In use by", with no action.

**Tests.** `internal/alerting/display/holders_test.go`.

**Cost.** The text of descriptions changes. No format changes.
