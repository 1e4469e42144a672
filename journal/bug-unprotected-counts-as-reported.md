# A namespace that was never reported to its owner counted as reported

**Found by** an independent tester (a model), and a review of the documents (by a model).

**Symptom.** A namespace had an unprotected pod while the rule was off, and never alerted after it was switched on.
An unprotected, exposed namespace that passed to a new tenant never alerted for that tenant.

**Cause.** The mark that limits `network-unprotected` to one alert was set without an alert, and outlived the owner. A policy's tenants were compared with those that it admitted under the former owner.

**Fix.** After an excused occurrence, the next added pod alerts. A change of owner resets the mark, and makes every admitted tenant new.

**Test.** `TestUnprotectedNamespaceAlertsOnceRuleIsOn`, `TestTransferredNamespaceAlertsForNewOwner`.

**Cost.** One flag in a checkpoint record. A mark from release 0.1.0 counts as alerted. Speed: not measured.
