# A stored cross-tenant write never paged if its request timed out

- **Found:** A test on a real API server: while etcd paused for 0.9 s, 12 of 12 writes with a timeout of 0.5 s were stored, and none paged.
- **Cause:** Only status 2xx counted, so an unknown outcome was taken for a refusal.
- **Fix:** An authorized request that ends with 504, or with 500 from anything but a webhook, is reported with `(outcome unknown)`.
- **Test:** `TestPermittedWriteWithUnknownOutcomeIsReported`.
- **Cost:** It can page for a permitted cross-tenant write that was not stored.
