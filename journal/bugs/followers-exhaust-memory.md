# Followers that resumed together killed a node

**Found by** a test at the documented limits.

**Effect.** 6,000 followers, 249 large alerts behind, exceeded a container of 3 GiB.

**Cause.** Each scan kept its own decompressed block while it waited for its client.

**Fix.** A scan keeps the block through a weak pointer, and copies one line. The same load now peaks at 1,625 MiB.
A shared cache was rejected, because readers at different positions would make it decompress a block for each line.

**Test.** `TestWaitingScansKeepNoBlock`.

**Cost.** One copy of each stored alert that is read, and at most one more decompression for each scan and garbage collection.
