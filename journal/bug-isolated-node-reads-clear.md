# A node without quorum answered clear

**Found by** an independent tester (a model).

**How it showed.** The majority had recorded a source fault in a range. A node that was cut off still read it as `clear`, and listed its verdicts without the new one.

**Cause.** The server took a checked range for final.

**Fix.** A list of verdicts, and a window other than `unchecked`, need the same confirmation by a majority as the other reads.

**Test.** `TestReadWithoutProofFailsUnlessItsAnswerIsFinal`.

**Cost.** One shared round trip for each such read. Without quorum they get 503.
