# A slow reader of the fleet's alerts saw a healthy cell as unreachable

Found by an independent tester (a model).

**Symptom.** `alerts --fleet` into a slow consumer exited 3 with `cell-unreachable`, and lacked most alerts of that cell.

**Cause.** The merge reads no alert of one cell while another has older ones, and a cell aborts a reply that is not read for 30 s.

**Fix.** The merge requests the rest after the last `seq`, as long as each reply delivers an alert.

**Test.** `TestReadAlertsResumesAbortedReplyWhileItMakesProgress`.

**Cost.** One more request before a cell that failed in mid-reply is reported. Not measured.
