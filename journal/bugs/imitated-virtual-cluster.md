# A tenant can imitate a vCluster's policy

- **Found:** A review of the known issues. [Removing the exemption](tenant-exempts-itself.md) paged for a real vCluster.
- **Why no verdict separates them:** Take the commits of the case `safe-virtual-cluster-pods-are-each-selected-by-a-policy`. In one history, the process on port 8443 is an API server that authenticates its clients. In the other it is an open database.
  The tenant writes every object of both, with the same labels, image name and ports, so the agent's input is equal. Checking the pod's image or owner only lengthens what a tenant copies. The first history must neither page nor read `unchecked`, so the second cannot either.
- **Changed:** The exemption covered UDP and SCTP on that port too. It now needs TCP.
- **Not tried:** A warning for both histories. It needs a new field of `put_policy`, and would warn for every real vCluster with each new tenant.
- **Test:** "only TCP is exempt in the policy of a virtual cluster"; open: "tenant imitates the policy of a virtual cluster".
