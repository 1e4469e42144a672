# Misleading views and dead ends of the console

**Found by** an independent tester (a model), in Chromium on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A tenant read its own small holder as "the largest" | The scope removes other holders, and the text stayed | It says "including yours" |
| A mistyped pool or device had "no holder" | Only tenants and nodes were looked up | The same warning, with similar names |
| A mistyped rule replaced the page | Views refused it as the API does | A warning in the view |
| Two tenants had one color, and colors swapped between pages | Eight classes, assigned by position | A color from the name's hash. A collision takes the next free one, so only then can it differ between pages. |
| A retired cluster had no findings | Sums leave out retired clusters | Its own page counts them |
| `offset=500` read "None" | The page was empty | The last page |
| "Checked to 12, unchecked up to version 12" | The tile lacked the banner's case | "unchecked after that version" |
| Raw backquotes in runbooks | The terminal's text was reused | `<code>` |
| A filter outside the scope showed the sign-in form | Every 403 meant "signed out" | Only that of the plain overview does. Others show the refusal and a link. |
| A mistyped address showed the overview, and a frozen node a blank page | No state for either | An error, and "Loading" |
| A reader got forms that always fail | Views did not know the role | They omit those forms |
| A failed acknowledgement read as an incomplete answer | The node's text stood alone | It says which request was not confirmed |
| The holders table overflowed on a phone | | It scrolls in its panel |

**Tests.** `TestNavigationHasNoDeadEnds` in `test/browser`, `views_test.go` in `internal/alerting/console`, and `TestConsoleExplainsMistypedFilters` and `TestTenantIsNotToldThatItsHolderIsTheLargest` in `internal/cell/server`.

**Cost.** The page of a pool or device reads the ledger once more for each refresh.
