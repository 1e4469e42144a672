# Two isolation breaches had neither a rule nor a coverage gap

**Found by** an independent tester (a model).

**How it showed.** A RoleBinding made a tenant's service account `cluster-admin` of `kube-system`, and a pod mounted another tenant's NFS export inline. Both were `safe`, and nothing said that they are not checked.

**Cause.** `foreign-role-binding` applies only in a tenant's namespace, and `volume-conflict` only to PersistentVolumes.

**Fix.** Every Kubernetes cluster has a coverage gap that names both, and the docs list it.

**Still open.** The breaches are not detected. Each needs a new check, and no code was tried:

- `foreign-role-binding` compares a binding's subjects with its namespace's owner, and a system namespace has none. Treating it as owned would page for every harmless binding there, such as one to `extension-apiserver-authentication-reader`. Telling those apart needs the permissions of the bound role, which `put_role_binding` names only for display, and a new definition of what escalates within one namespace.
- `volume-conflict` remembers a volume's tenants until it is erased, which a PersistentVolume's reclaim policy shows. An inline mount has no such event, so an export that is cleaned and given to another tenant would conflict falsely. Pods would have to become holders of volumes, with their own rule for erasure.

**Test.** "coverage names the breaches that no rule checks" in the adapters' `isolation.txt`. Their `open-bugs.txt` has an expected failure for each breach.

**Cost.** One more coverage gap in each cluster.
