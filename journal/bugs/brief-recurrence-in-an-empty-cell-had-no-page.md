# A brief recurrence in an empty single cell had no page, and one in a first cell had two

- **Found by** reading the manual's caveats, and by an independent tester (a model): 1 of 1,655 recorded pages had a second `webhook-id`, and nothing had been restored.
- **Symptom.** A webhook discards the opening of a resent breach, whose `webhook-id` it has seen. A recurrence that joined that incident paged a minute late, and a shorter one never.
  A first cell has the same input, so it sent such an incident twice.
- **Cause.** The cell reused its predecessor's key, and then guessed whether a recurrence needed a second one.
- **First attempt.** A recurrence whose action cannot be a resent one sends the incident again at once. That left both faults for actions without a time.
  An incident that opened before feature version 4 is now sent again at any recurrence (`TestBriefRecurrenceInAResentIncidentFromBeforeTheUpgradePagesAtOnce`).
- **Fix.** If the action has no time, or one that is a minute or more before its cluster's first report, the incident's keys have `:at-TIME` from its opening on.
  No predecessor has used them, so nothing is discarded and nothing is sent again. An action without a time now counts at any age, which also covers a slow resend.
- **Rejected.** The suffix in every key: the pages of agents, whose actions are recent, would change for no gain.
- **Tests.** `TestNewCellPagesARecurrenceWithoutTimeOnce`, `TestBriefRecurrenceWithoutTimeHasAPageInAnEmptySingleCell`, `TestOnlyAnActionThatMayBeResentHasATimedKey`.
- **Cost.** The field `has_timed_key`, from feature version 4. Those keys are no longer `INCIDENT:opened`. An empty cell pages for a resent breach, as a restored cell does.
