# Renaming a receiver repeated the requests in flight

**Found by** a review of the documents (by a model).

**How it showed.** In a test: a webhook that was renamed during a request got that message twice.

**Cause.** The cursor was kept by URL, but the sender and its report were matched by the receiver's name, so the reply was discarded.

**Fix.** The sender is kept by URL and mode too, and a report finds its cursor by ID.

**Tests.** `TestRenamedReceiverRepeatsNoRequest`.

**Cost.** None.
