# A role of 0.2.0 paged for Calico's tiers

- **Found:** A test of an upgrade with the former role.
- **Showed:** A policy in a tier that is not built in could not be evaluated, so the cell paged for lost coverage.
- **Cause:** The unknown tier was taken to precede and deny everything. That did lose coverage: release 0.2.0 still reported the open NetworkPolicies of that namespace.
- **Attempt:** Only removing the rules from the gap would have hidden that loss.
- **Fix:** While no agent has ever read the tiers, such a tier follows the default one and allows all egress. It then hides nothing that 0.2.0 reported, and a note without rules names its policies. A permission that is revoked later still pages.
- **Test:** `TestUpgradeWithFormerRoleDoesNotPageForPolicyInOwnTier`, `TestTierThatWasNeverReadableHidesNoExposure`.
- **Cost:** Until the role is upgraded, a denial in such a tier suppresses no alert, and an allow rule behind a default denial raises none. Both are as in 0.2.0. Feature version 3 keeps the page.
