# A resolved incident paged every 30 s while one Alertmanager was unreachable

- **Found by** a test with two clustered Alertmanagers: 6 pages in 150 s.
- **Cause.** Each repetition of the resolution entered their shared notification log, so the instance that still had the alert paged again.
- **Fix.** While another instance of the receiver lacks a resolution, the cell lists the alerts, and repeats it only if a delayed request has reopened its alert. Withholding it altogether would leave such an alert firing.
- **Test.** `TestResolutionIsNotRepeatedWhileAnotherInstanceLacksIt`.
- **Cost.** One more request every 30 s meanwhile.
- **Open.** The unreachable instance still pages once after the first resolution: 2 pages in 150 s (`TestOpenBugUnreachableInstanceKeepsAnAlertThatItsPeerHasResolved`).
  The cell cannot tell it from one that is down, for which no resolution may wait.
