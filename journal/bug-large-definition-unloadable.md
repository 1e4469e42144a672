# One large definition made every checkpoint unloadable

**Found by** an independent tester (a model).

**Symptom.** A `put_quota` of just under 4 MiB as JSON was acknowledged. Checkpoints and backups succeeded, and after a restart no node could load them.

**Cause.** A checkpoint stores definitions in binary form, which can be larger than JSON. Loading parsed them with the size limit for input.

**Fix.** Stored definitions are parsed without that limit. The limit of a chunk still bounds them.

**Test.** `TestCheckpointLoadsDefinitionWhoseBinaryFormExceedsLineLimit`.

**Cost.** None in format. Speed: not measured.
