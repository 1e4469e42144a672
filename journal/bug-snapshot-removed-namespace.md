# A snapshot alerted on a tenant that it removed

**Found by** an independent tester (a model).

**Symptom.** In a lost window one tenant's namespace was deleted, and later another opened a policy to its label.
The snapshot raised a critical `network-exposed`, though no state had both.

**Cause.** Policies were evaluated before the unlisted namespaces were forgotten. Role bindings had the same mistake.

**Fix.** A snapshot forgets its unlisted, empty namespaces before either is evaluated.

**Test.** `TestSnapshotIgnoresNamespacesThatItRemoves`.

**Cost.** Not measured.
