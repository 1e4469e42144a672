# After a move, the former cell said "No alerts"

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** With unchanged `--server`, `alerts --cluster` printed "No alerts" and exited with 0 while the new cell had a critical one. A
follower stayed connected and silent.

**Cause.** A former owner keeps its alerts, and so answered every query. A followed feed checked the owner only at its start.

**Fix.** A former owner answers only if an alert matches, and otherwise redirects like any other cell. It ends a cluster's followers within a second
of the move. After a list, the command asks for later alerts, and so meets the redirect.

**A regression.** Another tester (a model) found that the fleet's feed then kept an old cursor in the former cell, which expired. It now sends the header
`Plimsoll-Feed-Any-Owner`, and stays connected (`TestFleetFollowerKeepsItsPositionInTheFormerCell`).

**Tests.** `TestFormerCellSaysThatLaterAlertsAreElsewhere`.

**Cost.** One more request for `alerts --cluster`, which now exits with 2 at a former cell. A single API request that matches old alerts there still
gets only those.
