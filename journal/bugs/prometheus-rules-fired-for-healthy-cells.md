# The shipped Prometheus rules fired for healthy cells

**Found by** a newcomer's trial (a model), with real Prometheus and Alertmanager.

**How it showed.** Attaching a cluster fired `PlimsollRuleNotCovered`, and for an expected one `PlimsollWindowLost`. Replacing one pod fired the critical `PlimsollNodeAwaited` although the cell had quorum.

**Cause.** The first rule took an absent series for coverage, the second counted the versions before the attachment, and the third ignored the quorum.

**Fix.** The first two require that the cluster was attached at the time that they compare with. The third requires that no node has quorum; `PlimsollNodeNotReady` covers the rest.

**Test.** `TestPrometheusRules` in `test/delivery`.
