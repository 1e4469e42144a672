# A refused `node.quorum_lost` was not retried once the quorum was back

**Found by** an independent tester (a model).

**How it showed.** A webhook that was unavailable for as long as the quorum got only `node.quorum_restored`.

**Cause.** A node records an outage as reported before the reply, and afterwards sent only its end.

**Fix.** A webhook's sender keeps the last start that was not accepted, and sends it before that outage's end.

**Test.** `TestRefusedStartOfAnOutagePrecedesItsEnd`.

**Cost.** Such a page arrives after the outage, and its end waits for it.

**Still open.** The sender keeps one start, in memory, so a restart or a further outage drops it. An Alertmanager gets only the end. A fix would store each acceptance in the file of outages,
and was not tried. `TestOpenBugOnlyTheLastRefusedOutageIsPaged` is the expected failure.

What remained is taken up in [outages-outside-the-log.md](outages-outside-the-log.md).
