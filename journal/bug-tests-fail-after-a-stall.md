# Tests failed after a short stall

**Found by** the developer who repeated the tests while their processes got SIGSTOP for up to 0.5 s at random times. The first row had failed on a busy machine.

| Test | Cause | Replacement | Failures under stalls |
|---|---|---|---|
| `TestKindIsUnreadableWhileItsConversionWebhookFails` | A list that takes more than 2 s leaves its result to the next discovery, by design | Repeats only a discovery that took that long | Not reproduced |
| `TestConsoleIsAllClearOnlyIfNothingStandsOrIsUnchecked` | A log write of 250 ms causes the warning "the disk is slow", which rightly prevents the all-clear | Checks a view without warnings, so a warning cannot satisfy its negative cases either | 25 of 400 before, 0 of 400 after |

**Cost.** None: the product is unchanged.
