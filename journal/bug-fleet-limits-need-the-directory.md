# Fleet limits do not page while the directory's cell is down (open)

- **Found by** the author of the [design](fleet-limits.md#one-page).
- **Symptom.** `plimsoll limits` reports the breach on the other cells, and no incident opens.
- **Cause.** Only the directory's cell records breaches.
- **Why it is open.** Another cell cannot tell a dead directory from a partitioned one that still pages, so a takeover would page twice.
- **Test.** `limit_does_not_page_without_directory.py` is the expected failure.

## Why two cells cannot page exactly once

Let a tenant exceed the limit in each of the cells A and B alone. If B is dead, A must page. If A is dead, B must page. In a partition each gets the same messages as if the
other were dead, so both page. The receiver cannot merge the two: a common key would have to name the breach, and the cells cannot agree where one breach ends and the next begins.
A key without that would hide the tenant's next breach.

A takeover would therefore replace a late page with a repeated one. With three or more cells, a majority of them could agree on each breach. That needs consensus between cells, which
Plimsoll does not have, and was not built. Meanwhile the directory's missing watchdog pages, and a breach that lasts pages once that cell is back.
