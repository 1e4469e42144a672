# A corrected webhook URL never got the resolutions that the former had refused

**Found by** an independent tester (a model).

**How it showed.** A URL began to answer 404, an incident that it had paged resolved, and the operator corrected the URL. The ticket stayed open, and nothing counted as dropped.

**Cause.** A new URL must get no resolution without its opening, so it got a resolved incident only if the former URL lacked the opening too.

**Fix.** A webhook gets both events of each incident whose resolution the former URL lacks. A replaced Alertmanager still gets its own resolutions, as before.

**Test.** `TestCorrectedURLGetsOnlyTheResolutionsThatTheFormerLacks`.

**Cost.** That opening is sent again, as an open incident's is.
