# Ingresses with separate load balancers conflicted

- **Found:** A model-labelled case from a public report: two tenants with AWS's tutorial Ingress in EKS Auto Mode paged as critical.
- **Cause:** Every controller but two was taken to be one proxy for its class.
- **Rejected:** Comparing only Ingresses with a common address in their status. A capture on a shared proxy would then be blamed on the controller's write and not on the tenant's, and missed if the controller writes no status.
- **Fix:** The status decides wherever the class shows that it can: for an unknown controller that has reported any address, and for two Ingresses of a known proxy that both have one. The lists of controllers only say what holds before that. This also finds the groups that `IngressClassParams` form.
- **Regression:** At first each Ingress read whether its class had several addresses. An independent tester (a model) moved one Ingress between classes, with its stale address: each write evaluated 3,500 Ingresses for 0.3 s, and the move itself was `safe`. Now only the function of a contested match compares addresses, and an address from another class is retained as stale.
- **What no input decides:** The first two Ingresses of an unknown controller, while neither has an address, are the same objects as those of a proxy that writes no status. They alert, and the finding clears at the first address.
- **Test:** The scripts of `ingresses.txt`, and the case `safe-eks-auto-mode-gives-each-ingress-a-load-balancer`.
- **Cost:** Needs feature version 4. While a proxy moves to a new address, an existing capture can clear and alert again.
