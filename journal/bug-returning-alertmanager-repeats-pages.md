# An Alertmanager instance that returned paged resolved incidents again

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** One instance of a pair was down while five incidents paged and resolved through the other. When it returned, they paged again.

**Cause.** Each instance has its own cursor, so the returning one got each opening, and the resolution a second later. The pair's log of notifications
ended with the resolution, so that was a new page.

**Fix.** Once an incident is resolved and any instance of a receiver has accepted its opening, the others get only the resolution. An incident that no
instance has seen still fires first.

**Tests.** `TestReturningAlertmanagerGetsNoOpeningThatItsPeerHasPaged`.

**Cost.** Unrelated Alertmanagers must be separate receivers for each to see every past incident.
