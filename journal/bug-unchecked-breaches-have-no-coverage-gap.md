# Two isolation breaches had neither a rule nor a coverage gap

**Found by** an independent tester (a model).

**How it showed.** A RoleBinding made a tenant's service account `cluster-admin` of `kube-system`, and a pod mounted another tenant's NFS export inline. Both were `safe`, and nothing said that they are not checked.

**Cause.** `foreign-role-binding` applies only in a tenant's namespace, and `volume-conflict` only to PersistentVolumes.

**Fix.** Every Kubernetes cluster has a coverage gap that names both, and the docs list it. The breaches are still not detected, which would take new checks.

**Test.** "coverage names the breaches that no rule checks" in the adapters' `isolation.txt`.

**Cost.** One more coverage gap in each cluster.
