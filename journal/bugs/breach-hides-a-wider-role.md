# A binding that had alerted hid the widening of its role

- **Found:** A model-labelled case: after the false alert for KubeVirt's role, adding virtual machines to it raised nothing. A true alert hid as much.
- **Cause:** `put_role_binding` stated the subjects, and nothing of what the role permits.
- **Rejected:** A flag from the agent misses a widening in a lost window. A hash cannot tell a narrowing from a widening. One binding for each permission opens hundreds of incidents, and breaks exceptions by name.
- **Fix:** A binding that names another tenant lists the permissions that reach tenants, and the ledger alerts for one that the former list does not cover. That holds for RoleBindings too. A binding without a list, as from release 0.3.0 or while a kind is unreadable, compares with nothing.
- **Regression:** At first every binding had the list. An independent tester (a model) edited a Role of 12 KB under 1,000 bindings, which made 35 MB of actions each time and delayed other tenants' pages for over 60 s. Now four RoleBindings of a namespace list each role, which is enough for its widening to alert.
- **A literal star** in `pods/*` or among the names grants nothing, but was listed as a wildcard, which hid the correction of that mistake. The same tester found it. It is now escaped.
- **Test:** The scripts of `roles.txt`, and the model's random bindings. The script "role is widened under its binding" had required the miss.
- **Cost:** Block format 6, which only a block with such a list has, and which needs feature version 4. The list takes up to 48 KiB for each binding that is a violation.
