# Queries copied ledgers without reserving the memory

**Found by** the author of [the bound on lists of holders](holders-query-exhausts-memory.md) (a model), as its remainder.

**How it showed.** The ledgers may take half of `--memory-limit`. A `holders` query, `usage`, `report` and an export each made a second copy, and an export could run beside one of the others.

**Fix.** Each reserves the present size of a ledger before it loads that, and a replay raises the reservation after each step, since the ledger can have been larger. Ledgers and copies together get three quarters of the limit.
A query about the present that has no room reads the live ledger, so it is never refused. Counting all copies against admission was rejected, because a reader would then refuse writes on a node that has room.

**Not covered.** An export reserves only the present size, and the archive's index reserves nothing.

**Tests.** `TestQueriesCopyOnlyLedgersThatFitInMemory`, `TestCopiesBeyondTheirQuarterCountAgainstAdmission`.

**Cost.** A cluster whose ledger has over three eighths of the limit cannot be replayed on that node. With 162 MiB of ledger under a limit of 360 MiB, the present holders took 0.2 s
at a peak of 186 MiB, and a past version got 429. Before, both were answered, in 8 and 4 s, at a peak of 321 MiB. Those are single runs on a busy machine.
