# `remediate` never planned the subjects that an alert omits

**Found by** a tester.

**Effect.** One snapshot over-committed ten nodes. The plans covered four, however often they were repeated.

**Cause.** The omitted subjects are one member of the incident, which has no scope.

**Fix.** That member stands while any condition of its rule does, so the plan covers all of those.

**Test.** `TestPlanCoversTheSubjectsThatItsAlertOmits`.

**Cost.** Such a plan also covers conditions of that rule that have incidents of their own.
