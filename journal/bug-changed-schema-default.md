# After a change of a schema's default, the API server source kept the wrong limit

**Found by** an independent tester (a model), on a real API server.

**Symptom.** With `--order-proof revisions`, 9 of 28 changes gave a false or a missed alert. With either proof, an agent that lagged across two changes missed an over-commit.

**Cause.** The agent listed the kind at once, and the API server filled in the default of whichever schema it had loaded: the former one, or a later one.

**Fix.** The server loads a schema together with a new watch cache. So the agent waits until a watch from before the commit is refused, and then lists.
It then reads the newest definition. If that has other defaults, and the mapping depends on a value that equals one of them, it records a lost window.

Recovering the stored value was rejected: `managedFields` have no owner for a default that server-side apply has stored, so a stored limit would be replaced.

**Remaining.** An object that is written shortly before a change, and that a lagging agent reads after it, has the later default until the definition's commit.
The wait proves nothing about another API server behind the same address, or about a load at the agent's start.

**Test.** The three tests in `internal/source/kube/defaults_test.go` fail without the fix. In the tester's script all sources now agree on 20 changes. Its paused variant gives lost windows instead of wrong verdicts.

**Cost.** That lost window, also where the value was in fact stored. Each change of defaults needs one more list, and a watch every 0.3 s until the schema is loaded.
