# One tenant could fill every tenant's retained values

- **Found:** A review of the known issues and of the manual.
- **Cause:** The lease has 1,536 bytes for them, and the oldest took precedence, whoever had them.
- **Fix:** When they do not fit, tenants take turns by bytes, so the one with the most loses its newest. A tenant's own values can still be dropped, which a coverage note says. Storing them in the ledger was not tried.
- **Test:** `TestOneTenantCannotFillTheRetainedValuesOfAnother`; open: `TestOpenBugRetainedValuesOfOneTenantAreDropped`.
- **Cost:** A sort of up to 170 values while the space is full.
