# A retired cluster paged a webhook in mode `alerts`

**Found by** an independent tester (a model).

**How it showed.** A violation in a cluster of `retired_clusters` was pushed to such a webhook, and to no other receiver.

**Cause.** The policy that selects its alerts lacked the retired clusters.

**Fix.** The policy has them, as of the time at which each alert was raised.

**Test.** `TestAlertOfRetiredClusterIsNotDelivered`.

**Cost.** A stored policy has one more field.
