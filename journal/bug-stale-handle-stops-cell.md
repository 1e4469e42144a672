# Five seconds of ESTALE on every node stopped the cell until a restart

**Found by** an independent tester (a model).

**How it showed.** All nodes stayed `rebuilding`, as they once did [after EIO](bug-transient-read-error-stops-cell.md).

**Cause.** Every unlisted system error counts as damage, but only a file that gave EIO was read again.

**Fix.** A file is read again after any system error but ENOENT.

**Test.** `TestCellResumesAfterATransientReadErrorOnEveryNode`.

**Cost.** A cell of one in which such an error lasts stays `rebuilding`, where it exited.
