# The finding of a `release-in-use` contradicted its incident

**Found by** an independent tester (a model). The last two cases were found by the developer (a model), by reading and with random actions, and the last also by another tester (a model).

**How it showed.**

- A release under an exception with `actor` was `safe`, but its finding lacked `excepted`, and `status --exit-code` gave 1.
- A release paged. A further pod listed the claim under an exception of `unallocated-claim`, and the first pod ended. The only finding was `excepted`, and the exit code 0.
- An `unallocated-claim` lost `excepted` at a restart, if a transaction had allocated and released its claim.
- A rule was switched off while one of its findings had a late exception. The count then took another rule's over-commit as excepted.

**Cause.** Findings list a release as the `unallocated-claim` of each pod. The comparison left out the release's actor, skipped suppressed conditions,
counted a release that was no violation, and was not repeated when only the release changed. In the last case, a change of status left the count under the former status.

**Fix.** The comparison uses the actor. A reported release without an exception overrides that of a pod. The findings are compared again after a release and after each review.

**Tests.** `release_exception_test.go` and `TestExceptedFindingOfARuleThatIsSwitchedOffLeavesTheCount`, in `internal/engine/ledger`.

**Cost.** In a cluster with an exception, a `release-in-use` compares the findings of its claim once more. No verdict or format changes.

**A regression,** found by another tester (a model): the first version compared all findings after each batch with a release. With 50,000 of them, verdicts took up to 6.3 s
(`TestWorkOfAReleaseDoesNotGrowWithTheFindings`).
That tester's random actions also showed an excepted release of the same claim in another namespace, which replaced the reported subject. That subject now stays.
