# A delayed silence applied after its command had failed

**Found by** an independent tester (a model).

**How it showed.** A proxy held the request of `silences add` until 12 s after the command had timed out. The silence applied, although
such a request is promised to have no effect after 10 s. Acknowledgements, closures and the expiry of a silence share the code.

**Cause.** The 10 s counted from the request's arrival. Its revision stayed valid until another operation took it.

**Fix.** The revision that a 409 reports holds the cell's time above the operation's number, and is valid for 10 s. The command in the log
carries that time, so the delays before and after the proposal add up. The clients already repeat whatever revision they get.

**Rejected.** A deadline from the client needs its clock to agree with the cell's.

**Test.** `TestRevisionOfAnOperationExpires`.

**Cost.** A cell's first operation also takes two round trips, and a script cannot predict a revision. The command has a new field, `issued_at`.
A request that fails sooner can still apply within the 10 s.
