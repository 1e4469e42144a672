# A cluster's only egress policy evaluated every tenant

- **Found:** A test on a real API server: among 3,500 tenants, 100 creations and deletions of one empty egress policy delayed a page by over 150 s.
- **Cause:** Every namespace, policy and unprotected pod read one key, which said whether any sender was confined.
- **Fix:** They read the labels that their selectors require. For the selector of all namespaces, one function says whether its answer would change anything. In the same way one tenant's large egress rules could make another's policy exceed its limit, so a large grant is widened to its namespaces. The page came after 1.5 s.
  The first version measured all of a sender's rules together, and took a sender beyond the bound to be open. A test on a real API server showed a false page from 228 ordinary policies. Each receiving label now has its own grant, and no sender becomes open.
- **Test:** `TestManyEgressRulesLeaveTheirSenderConfined`, `TestFirstEgressPolicyEvaluatesNoOtherTenant`, `TestLargeEgressRulesCostTheirReceiversLittle`.
- **Cost:** Each namespace is always in the index of senders. Policies whose selectors require no label, such as a lone `NotIn`, are still evaluated again.
