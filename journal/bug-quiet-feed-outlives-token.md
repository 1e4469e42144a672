# A quiet feed outlived its token

- **Found by** an independent tester (a model).
- **Symptom.** A feed with `keepalive=1h` stayed open after its token was revoked.
- **Cause.** The token was checked only before a write.
- **Fix.** A followed feed also checks it once a second.
- **Test.** `TestQuietFeedEndsWithItsToken`.
- **Cost.** One more timer for each follower.
