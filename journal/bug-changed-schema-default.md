# After a change of a schema's default, the API server source can keep the wrong limit (open)

**Found by** an independent tester (a model).

**How it showed.** With `--order-proof revisions`, 9 of 28 changes gave a false or a missed alert. With either proof, an agent that lagged across two changes missed an over-commit.

**Cause.** The agent lists the kind at once, and the API server fills in the default of whichever schema it has loaded.

**Fix.** None was tried. It has no test.
