# A critical alert paged as a warning after an earlier, brief occurrence

**Found by** an independent tester (a model).

**How it showed.** An address was duplicated for a moment, `address-conflict` was made critical, and a lasting conflict followed. A receiver of critical incidents got nothing.

**Cause.** A recurrence resumes the timer of its subject, whose record kept its first severity and delay.

**Fix.** The record takes those of the new alert if its timer had stopped, or if the alert is more severe. The incident still names the tenants of the earlier occurrence,
whose alert and duration count towards it.

**Test.** `TestRecurrenceTakesTheSeverityOfItsOwnAlert`.

**Cost.** None.
