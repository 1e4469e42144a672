# Alerts that expired undelivered were not counted

**Found by** an independent tester (a model), on release 0.1.0. Its script still failed on the rewritten core.

**How it showed.** A webhook was down for longer than `alert_age`. None of 100 alerts was delivered, and `plimsoll_delivery_dropped_total` stayed 0.

**Cause.** A read from the start of a feed whose alerts have all expired is empty, not an error. The sender took that for a store that lags, and
retried for ever.

**Fix.** It compares with the store's last `seq` instead, so an empty read means expiry.

**Tests.** `TestExpiryOfEveryAlertIsNoReadError`.

**Cost.** None.
