# One large device made checkpoints fail

**Found by** an independent tester (a model).

**Symptom.** A held device with a 512-byte name consumed 270,000 counters, and a republish repriced them all. Its ledger could then not be written.

**Cause.** The device's record repeated its name and the actor for each counter, and so exceeded the 256 MiB limit of a chunk.

**Fix.** Each republish is a record of its own, so a chunk can end between them.

**Test.** `TestRepricedDeviceDoesNotMultiplyChunkSize`.

**Cost.** A new checkpoint record. Speed: not measured.
