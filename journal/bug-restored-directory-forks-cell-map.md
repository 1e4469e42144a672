# A directory restored at new addresses forks the cell map (open)

**Found by** an independent tester (a model).

**How it showed.** After `cells add` while another cell is down, two cells keep different layouts under one revision.

**Cause.** The edit takes the next revision without all copies, and the merge compares only revisions.

**Fix.** None was tried.

**Test.** None yet.
