# Sources that polled their status cost the cell its quorum

**Found by** an independent tester (a model).

**How it showed.** With 2,000 sources that each asked for their own status once a second, the nodes lost their quorum.

**Cause.** Each request described and sorted every cluster, under a mutex that the event loop needs, and filtered afterwards.

**Fix.** A request for one cluster reads only its epochs. Requests for all queue on a second mutex, so that the loop waits behind at most one.

**Test.** `TestStatusOfOneClusterDescribesNoOther`.

**Cost.** Not measured.
