# Receivers with a filter missed breaches that joined another incident

**Found by** an independent tester (a model).

**How it showed.** A first snapshot broke two rules, and only the receiver of the first was paged. A rule became critical, and its next alert joined
the open warning, which the receiver of critical incidents never got.

**Cause.** The filter was applied only at the opening, and an incident covered later breaches whatever their severity.

**Fix.** The filter is applied again when subjects join. A warning, or a storm of warnings, covers no critical breach.

**Tests.** `TestReceiverGetsSummaryOnceItHasARuleOfItsFilter` and `TestWarningIncidentDoesNotCoverCriticalBreach`.

**Cost.** None.
