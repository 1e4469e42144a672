# `Close` in `OnAcknowledged` deadlocked

- **Found by** an independent tester (a model).
- **Cause.** `Close` waited for every request's goroutine, including the one that had called it.
- **Fix.** `Close` waits for the requests only, and later acknowledgements are not reported.
- **Test.** `TestOnAcknowledgedMayCloseTheSender`.
- **Cost.** A call of `OnAcknowledged` can still be running when `Close` returns.
