# `--system-namespace` stopped protecting kube-system

**Found by** a newcomer's trial (a model), with `scan` on a real API server.

**How it showed.** With `--system-namespace monitoring`, a tenant's `cluster-admin` binding in kube-system was no longer found.

**Cause.** The flag replaced its default list, although the manual says that it adds namespaces.

**Fix.** The three defaults are appended where they are missing, so a complete list keeps its fingerprint.

**Test.** `TestSystemNamespaceFlagAddsToTheDefaults` in `cmd/plimsoll`.
