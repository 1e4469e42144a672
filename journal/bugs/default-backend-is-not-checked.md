# An Ingress's default backend was not checked

- **Found:** A model-labelled case from a public report, on a real API server: a tenant's Ingress with only a `defaultBackend` took the requests of another tenant's rule without a hostname, and read `safe`.
- **Cause:** The adapter read only `spec.rules`.
- **Fix:** It follows `createServers` of ingress-nginx. Without rules, the backend is the prefix `/` of the catch-all server. Beside rules it gets only what no rule of their hostnames matches, so it overlaps only another default backend there. Treating every default backend as the catch-all would page for any two tenants that have an error page.
- **Test:** The scripts "Ingress has only a default backend" and "default backend beside rules", and the case `default-backend-takes-requests-of-rule-without-hostname`.
- **Cost:** Needs feature version 4. A controller that applies a default backend beside rules to its whole class is not modelled.
