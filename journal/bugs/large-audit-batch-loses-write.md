# Long URLs dropped an audit batch without a gap

- **Found:** A test on a real API server: a cross-tenant write among 16 dry runs with URLs of 900 KB never paged, and nothing stated a loss.
- **Cause:** A batch of over 32 MiB got status 400, which the API server does not retry. One deeply nested body would have had the same effect.
- **Fix:** Events are split off and reduced one at a time, so a batch has no limit. An event that cannot be read counts as dropped, which the cell states, and the others are checked. The write paged.
- **Test:** `TestNoEventHidesAnotherOfItsBatch`.
- **Cost:** One more pass over each batch.
