# A dot in a path overlapped every path of its hostname

- **Found:** A test as a user, and a model-labelled case: cert-manager's `/.well-known/acme-challenge/TOKEN` beside another tenant's `/shop` paged as critical. So did `/v1.0/acme` beside `/v1.0/globex`.
- **Cause:** A path that may be a regular expression ended at the segment of its first operator, and a dot is one.
- **Rejected:** Reading every dot as text misses `/sho./checkout` under `use-regex`, which was caught. Reading it as text only without that annotation still pages for the solver, because ingress-nginx makes all paths of a hostname regular expressions once one Ingress has `rewrite-target`.
- **Fix:** Such a path claims its text through the keys, as before. Where it can be a regular expression, one function for its hostname also compares it with each other path, a dot matching any character. That function stops with a coverage gap after 2¹⁸ comparisons.
- **Regression:** An independent tester (a model) showed that `/LOGI.` no longer overlapped `/login`, although ingress-nginx ignores the case. The comparison now does too. A lowercase expression without a dot is still compared only as text.
- **Test:** `TestDottedPathsConflictExactlyIfARequestMatchesBoth` against package `regexp`, the scripts of `ingresses.txt`, and the case `acme-solver-path-overlaps-no-other-prefix`.
- **Cost:** Needs feature version 4. Each match has one more index entry, and a change under a hostname with such a path lists all paths of that hostname.
  `BenchmarkRouteCommit` with 5,000 tenants, three alternating runs on a busy machine: a new hostname took 19 to 30 µs before and 23 to 32 µs after, and the first wildcard 109 to 142 ms before and 139 to 165 ms after.
