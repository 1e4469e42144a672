# A brief recurrence in an empty single cell had no page (partly open)

- **Found by** reading the manual's caveats.
- **Symptom.** A webhook discards the opening of a resent breach, whose `webhook-id` it has seen. A recurrence that joined that incident paged a minute late, and a shorter one never.
- **Cause.** Every recurrence waited for a minute, in case it was resent together with its repair.
- **Fix.** A recurrence whose action cannot be a resent one sends the incident again at once.
- **Test.** `TestBriefRecurrenceThatIsNotResentPagesAtOnceInAnEmptySingleCell`.
- **Cost.** A cell without a predecessor repeats the opening in that case too, now also for a brief recurrence.
- **Open.** An action without a time in the first ten minutes looks the same whether it is resent or new (`TestOpenBugBriefEarlyRecurrenceWithoutTimeHasNoPageInAnEmptySingleCell`).
  The instance in every `webhook-id` would end that. It was not built, because receivers and the fault suite's checker compare the documented `INCIDENT:opened`.
