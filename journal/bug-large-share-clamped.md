# A share above 9.2P was clamped while its slice was missing

**Found by** a model, in an earlier review. It was a known issue with an expected-failure script.

**How it showed.** After the slice of a 720P device was deleted and recreated, twice 500P was `safe`.

**Cause.** Without that slice the pool returned to thousandths. The ledger clamped the share at 2^63-1, and later converted the clamped value back.

**Fix.** When whole units return, a clamped share regains its stated amount. The next published limit replaces a clamped limit or baseline.

**Test.** `TestScripts/incomplete-pools` in `internal/source/kube/adapters`.

**Cost.** A limit that is raised while its baseline is clamped is believed.

**Remaining.** The agent still clamps a share that is allocated while the slice is missing, which can be a false alert or a missed one, and a frozen pool charge of that size stays clamped. The first is an expected failure in `testdata/open-bugs.txt` of that package.

**Failed attempt.** Such a share kept its capacity in whole units, as a limit of that size does. An independent tester (a model) showed that one 10P share of an 800m device then rounded
the pool's other charges down to 0, so that 900m of 800m was `safe`. That is worse than the false alert, so it was undone. `TestScripts/incomplete-pools` has the tester's case.
