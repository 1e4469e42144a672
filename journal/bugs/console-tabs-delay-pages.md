# Open consoles delayed pages

**Found by** a test at the documented limits, and a design review.

**Effect.** With 4,627 open incidents and 20 consoles on each node, a healthy cluster's pages took 4.6 to 7.0 s in the median.

**Cause.** Each poll described all incidents twice, under the mutex that the publisher needs.

**Fix.** A list takes that mutex for one incident at a time, and only one reader competes for it. The console sorts outlines without text, and describes only the rows of its page.

**Test.** `TestOutlinesOfIncidentsHaveTheirState`, `TestPublisherRunsBetweenTheIncidentsOfAList`.

**Cost.** Lists share one core.
