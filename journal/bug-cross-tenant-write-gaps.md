# `cross-tenant-write` missed dedications, and any snapshot cleared it

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** One tenant removed another's dedication of a node and a pool, and used both, with no alert.
A snapshot that restated a quota which another tenant had overwritten resolved the incident.

**Cause.** The rule did not cover nodes and pools. The puts of a snapshot counted as writes of the platform.

**Fix.** A write of a dedicated node or pool is compared with its tenant, which is remembered until a rightful write. A snapshot clears a mark only if it changes the object.

**Test.** `TestForeignWriteOutlastsSnapshotThatRestatesIt`.

**Cost.** A new checkpoint record. Speed: not measured.
