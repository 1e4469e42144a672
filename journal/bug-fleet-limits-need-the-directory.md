# Fleet limits do not page while the directory's cell is down (open)

- **Found by** the author of the [design](fleet-limits.md#one-page).
- **Symptom.** `plimsoll limits` reports the breach on the other cells, and no incident opens.
- **Cause.** Only the directory's cell records breaches.
- **Why it is open.** Another cell cannot tell a dead directory from a partitioned one that still pages, so a takeover would page twice. A fix needs agreement between cells, and was not attempted.
- **Test.** `limit_does_not_page_without_directory.py` is the expected failure.
