# A Prefix path bypassed the comparison without case

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** Under ingress-nginx with `use-regex`, the `Prefix` path `/LOGIN/reset` beside another tenant's `/login` was `safe`.
- **Cause:** Only `ImplementationSpecific` paths were compared as regular expressions, but the annotation applies to every path of the hostname.
- **Fix:** There, a `Prefix` or `Exact` path with a capital or a dot is also compared. A capitalised path under a wildcard hostname is still missed by a lowercase expression.
- **Test:** "ingress-nginx reads a prefix as a regular expression" and the next script in `ingresses.txt`.
- **Cost:** Such paths count towards the limit of comparisons. Not timed.
