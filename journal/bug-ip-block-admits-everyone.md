# An address block alerted for tenants without a pod in it

**Found by** an independent tester (a model).

**Symptom.** An `ipBlock` outside every known pod range contained one pod of another tenant, which alerted. Each new tenant then alerted as `network-exposed` too, and its first pod in the block did not.

**Cause.** The block was stated as admitting every namespace, because the address trie kept only whether a prefix has no, one or several tenants.

**Fix.** The trie also keeps up to 32 namespaces for each prefix, and the policy selects them by name.

**Remaining.** A block that contains another tenant's pod, and pods of more than 32 namespaces, still admits everyone, so that a pod's commit does bounded work.
`TestOpenBugBlockWithManyNamespacesAdmitsNewTenant` is its expected failure.

**Test.** `TestScripts/policies/address_block_admits_only_the_namespaces_that_have_a_pod_in_it` in `internal/source/kube/adapters`.

**Cost.** One more slice for each address of a tenant's pod, and a `put_policy` whenever the namespaces in such a block change. Speed was not measured.
