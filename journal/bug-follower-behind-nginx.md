# Behind nginx a follower got no alert

- **Found by** an independent tester (a model).
- **Symptom.** `alerts --follow` only timed out and retried.
- **Cause.** nginx buffers a reply by default.
- **Fix.** Lists and feeds have the header `X-Accel-Buffering: no`.
- **Test.** `TestFeedAsksNginxNotToBufferIt`.
- **Cost.** None.
