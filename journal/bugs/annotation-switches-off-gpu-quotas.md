# One annotation switched off other tenants' GPU quotas

- **Found:** A test on a real API server: one tenant edited its HAMi record from 1 to 100 MiB. Another then took 8,000 MiB under a quota of 5,000, and read `clear`.
- **Cause:** Without the flag, the memory factor was the largest that any pod showed.
- **Fix:** The factor is the flag, or the lowest of the tenant's own pods, or HAMi's default of 1. A factor above 1 from the tenant's own pods pages as lost coverage. The lowest factor of the cluster was rejected, since one tenant could then cause false pages for others. So was a gap for every tenant without evidence, which would page in each default installation.
- **Test:** The scripts "HAMi's memory factor does not come from another tenant's pod" and "…is unconfirmed".
- **Cost:** A cluster with another factor needs `--hami-memory-factor`.
