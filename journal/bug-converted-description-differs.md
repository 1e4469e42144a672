# A converted incident had different descriptions on different nodes

**Found by** an independent tester (a model).

**How it showed.** After the upgrade from release 0.1.0, its "At risk" lines depended on the node.

**Cause.** A node that had the incident in its checkpoint kept the old text. One that replayed the alert used the present wording.

**Fix.** The replay gives the old text.

**Test.** `TestReplayKeepsTheDescriptionOfTheOldRelease`.

**Cost.** None. Incidents that are converted already keep their text.
