# Two changes cancelled in the directory's digest

**Found** by a review, and reproduced in the functions: `lab5-au` and `lab7-au` had one digest at generations 1 and 2, and so had their first snapshots at versions 4 and 6. A cell then kept stale records.

**Cause.** The number was the seed of XXH3, which XORs its seed into inputs of up to 8 bytes, and a bucket sums its hashes.

**Fix.** A new hash for the buckets would make every bucket differ between two releases, four times a second for the whole upgrade. Instead the digest ends with two checksums, which hash each name and number as one input. If only a checksum differs, the reply has every bucket. Earlier releases ignore the further bytes, so it needs no feature gate.

**Test.** `TestChangesOfTwoShortNamesDoNotCancelInTheDigest` in `internal/fleet`.

**Cost.** 16 bytes in a request, and one more hash for each record after a change.
