# A tenant could exempt itself with annotations

- **Found:** A review of the known issues and of the manual.
- **Cause:** The agent trusted `plimsoll.io/public` on any policy, a pod's present VPC annotation, and the `managedFields` that attribute `network-status` to Multus.
- **Fix:** The annotation counts only on the platform's policies. A pod keeps the VPC with which it got its address. A forgery of `managedFields` takes two requests, because the API server attributes a changed field to its writer, so the agent remembers that the text was edited. On a real API server, both one and two forging requests left the conflict reported.
  Holding the former address until the sandbox changes was rejected: a Kubernetes case has Multus rewrite it without any sign of a new sandbox.
  Removing the exemption of a vCluster's API port was tried and undone. The case of a real vCluster must not page, and a tenant can write exactly its objects, so that stays open.
- **Test:** `testdata/scripts/tenant-edits.txt`, `TestWhatTenantsCanWriteHidesNothing`; open: "tenant imitates the policy of a virtual cluster".
- **Cost:** A public policy of a tenant needs an exception. The two edits are retained values, so a lost window or a tenant's own full share forgets them.
