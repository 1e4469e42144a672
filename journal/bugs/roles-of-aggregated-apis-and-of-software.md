# Roles: aggregated APIs were harmless, and software's defaults paged

- **Found:** Two model-labelled cases from public reports. A ClusterRoleBinding to the consoles of all virtual machines read `safe`. KubeVirt's own binding for every user paged as critical.
- **Cause:** A resource without a definition counted as cluster-scoped, and every namespaced one as a tenant's.
- **Rejected:** Following APIServices. One shows that a group is served, but lists no resource and no scope, and discovery is not part of the commit stream. Counting every unknown group as namespaced pages for each chart that names software which is not installed.
- **Fix:** The definitions show the scope where an aggregated API is named after them. Any other unknown group is a coverage gap for the bindings that give it to a tenant.
  That inference alone would have paged in every cluster with Calico's API server, whose passthrough role gives `networkpolicies` to every user and authorizes by tier afterwards.
- **What no input decides:** The agent may not list arbitrary kinds, so `kubevirts` and `virtualmachines` differ only by name. A read by every user is exempt for a short list, and each such binding is a coverage gap.
- **Failed attempt:** Exempting every kind that is named after its project's domain. An independent tester (a model) showed that this hid reads of tenants' `keycloaks.k8s.keycloak.org`.
- **Test:** The scripts of `roles.txt`, and the cases `cluster-role-binding-opens-consoles-of-all-virtual-machines` and `kubevirt-default-role-is-safe-until-widened`.
- **Cost:** Needs feature version 4.
