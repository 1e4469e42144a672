# What `clear`, `within` and a list leave out

## A rule that was off

A window read `clear` although a rule was off in it. Each epoch now records from which version which rules were off, and the reply names them.

Making the window `unchecked`, as for a lost coverage, was rejected. Switching a rule off is the documented way to end such a loss, and a cluster with one unused rule would never again have a `clear` or a `violations` window.
Nothing is unknown either: the operator chose it. Beyond 100 changes the oldest two periods merge, which can name a rule too many but never too few.

The history first began with the action after an upgrade, so a rule that had always been off was missing from every older window. The activation now names the rules that are off
for all earlier versions. A rule that release 0.2.0 switched off and on again left no record: the control log is truncated, and the verdicts are those of a rule that was on.

## Fleet limits

A limit read `within` while its cluster's agent could not read claims. Gaps name rules and not objects, so the limit looks for `device-conflict` and `counter-overcommit`, which need all claims or pods.
A partial gap does not count: it concerns optional kinds. The known share still adds up, so nothing that paged before stops paging.

## Alerts that a storm has pushed out

[Each cluster's copies](bugs/other.md#one-clusters-alerts-expired-those-of-other-clusters) were read only with the filter `cluster`. Lists now merge them. Serving them to every cursor was rejected, because a follower must learn that it has missed alerts.
Serving them to every reader that starts at 0 was rejected too: the client's second connection resumes from the first line, between expired alerts, and would get 410.
So a plain list includes them, and other readers ask with a header. An archive read from its start now passes over gaps, so a drain keeps the copies.
