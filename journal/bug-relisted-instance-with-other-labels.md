# An Alertmanager that was listed again with other labels paged an open incident twice

**Found by** an independent tester (a model).

**How it showed.** An instance was removed from `urls`, and listed again while the receiver's `labels` changed. One incident paged twice.

**Cause.** Only equal labels undid a removal, so the instance got the open incidents under the new labels.

**Fix.** The same URL in the same receiver undoes it too, and the incidents that the instance may have keep their labels.

**Test.** `TestRelistedInstanceKeepsTheLabelsOfItsIncidents`.

**Cost.** None.
