# A share above 9.2P was clamped while its slice was missing

**Found by** a model, in an earlier review. It was a known issue with an expected-failure script.

**How it showed.** After the slice of a 720P device was deleted and recreated, twice 500P was `safe`.

**Cause.** Without that slice the pool returned to thousandths. The ledger clamped the share at 2^63-1, and later converted the clamped value back.

**Fix.** When whole units return, a clamped share regains its stated amount. The next published limit replaces a clamped limit or baseline.

**Test.** `TestScripts/incomplete-pools` in `internal/source/kube/adapters`.

**Cost.** A limit that is raised while its baseline is clamped is believed.

**Second fix.** The agent also clamped a share that was allocated while the slice was missing, which was a false alert. Such a share now keeps its capacity in whole units, as a limit of that size does.
The same script has this case. An oversized share of a small capacity therefore rounds the pool's other charges under that name up to whole units.

**Remaining.** While the slice is missing, the limit is clamped, so an excess alerts only when it returns. A frozen pool charge of that size stays clamped.
