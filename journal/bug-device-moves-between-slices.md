# A device that moves to a new slice is unknown (open)

**Found by** a model, in an earlier review.

**How it showed.** A driver split a slice, and wrote the shrunken one first. Allocating a moving device before the next write was a false `unknown-device`.

**Cause.** The agent takes each device that an updated slice omits as withdrawn.

**Fix.** None. An attempt kept such devices while the update raised `resourceSliceCount`, and so made the allocation of a withdrawn device `safe`. It was not landed.
Up to the allocation, the commits of a move equal those of a withdrawal, so no verdict is right for both. The warning clears when the next slice lists the device, and it pages only after 60 s.

**Test.** An expected failure in `internal/source/kube/adapters/testdata/open-bugs.txt`.
