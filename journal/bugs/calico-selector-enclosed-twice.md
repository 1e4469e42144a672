# A Calico policy with a selector that is enclosed twice was taken as discarded

**Found by** a tester who tried to bypass the coverage note on unbalanced parentheses.

**Symptom.** A namespaced policy with the selector `all())) || ((all()` and a `serviceAccountSelector` had the note that Calico discards it. By Calico's source it is valid and selects every pod. Felix was not run.

**Cause.** Felix encloses the selector in parentheses for each join: with the namespaces, and with the service accounts. The validation enclosed it once.

**Fix.** It encloses once for each join, so the policy gets the note that it can apply in every namespace. Test: `scripts/selector-joins.txt`, which fails without the fix.

**Still open.** Such a selector is not evaluated, so the verdict is `safe` with that note. A fix must parse the joined text and apply a namespaced policy outside its namespace, and has not been attempted. Expected failure: "Calico selector escapes its namespace".
