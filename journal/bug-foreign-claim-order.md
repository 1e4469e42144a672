# `foreign-claim` missed a late allocation and a platform admin claim

**Found by** a review of the documents (by a model), and an independent tester (a model).

**Symptom.** It was `safe` to allocate a claim that another tenant's pod already listed, and for a tenant's pod to list an admin claim of a system namespace.

**Cause.** Only a `bind` could violate the rule, and only if both the pod and the claim had a tenant.

**Fix.** The later of the two actions is the violation. A claim without a tenant is foreign to every tenant while it has an admin entry.

**Test.** `TestForeignClaimIsReportedInEitherOrder`.

**Cost.** Not measured.
