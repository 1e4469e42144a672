# A webhook that had refused many alerts got no new ones

**Found by** a review of the documents (by a model).

**How it showed.** From reading: after 50,000 separate runs of refused alerts, a webhook in mode `alerts` got only retries.

**Cause.** The cursor's list of accepted spans must be bounded, and was so by sending nothing beyond it.

**Fix.** New alerts are always sent. Beyond the bound, the oldest refused run is dropped, counted and reported by the incident
`notifications-dropped`. Alerts that a filter skips add spans only up to half of the bound, so a receiver that is merely down loses nothing.

**Tests.** `TestRefusedRunsNeverBlockNewAlerts`.

**Cost.** The dropped alerts are no longer retried.
