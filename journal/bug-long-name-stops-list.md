# One RoleBinding with a long name stopped every agent that started, and `scan`

**Found by** an independent tester (a model), on a real API server.

**Symptom.** The newest RoleBinding had a name of 400 KB. A standby that took over retried its list without end, so the cluster stayed `unchecked`. `scan` exited with 2.

**Cause.** The check for a stale watch cache puts the newest object's name into a URL, and RBAC names have no length limit. A continue token contains the last name of its page, so it had the same fault.

**Fix.** The check uses the newest object whose name has at most 2,048 bytes. A page whose token is longer is read again with twice the limit.

**Test.** `TestListKeepsLongNamesOutOfURLs` in `internal/source/kube/apiserver`. Its three cases fail without the fix.

**Cost.** A page that ends at such a name is read again. The check for a stale cache does not compare objects with such names.
