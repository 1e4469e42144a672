# A filtered follower ended with 410 at a failover

- **Found by** independent testers (models).
- **Symptom.** `alerts --follow --cluster quiet` exited when it changed node, once a later alert of another cluster had expired. With `--fleet` it went on without that cell's alerts.
- **Cause.** The follower resumed after its last match. The feed never told it how far the node had scanned.
- **Fix.** With the header `Plimsoll-Feed-Positions`, both feeds send their position. A parameter was rejected, because a node of 0.1.0 refuses unknown ones.
- **Test.** `TestFilteredFollowerResumesAfterTheAlertsThatDoNotMatch`.
- **Cost.** An optional header, and one short line for each run of alerts that do not match.
