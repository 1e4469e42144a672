# The title of `cell-unreachable` was a long URL

**Found by** a tester, who stopped a cell of a fleet.

**Cause.** The title has the first 300 bytes of the probe's error, which began with a URL that has the digest of the directory.

**Fix.** The error leaves out the digest.

**Test.** `TestProbeErrorStartsWithItsCause`.
