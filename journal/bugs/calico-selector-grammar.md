# Calico's operator `notin` was not evaluated

- **Found:** A review of public reports.
- **Showed:** A rule with `notin` admitted another tenant. There was a coverage gap, but no alert.
- **Cause:** The parser followed Calico's manual, not its tokenizer, which needs no space between the words of an operator.
- **Fix:** `notin`, `startswith` and `endswith` are accepted. The parser was also too lenient: Calico rejects a newline, `has (a)` and a set without commas, and then discards the policy. `global()` matches every pod, except in a rule's `namespaceSelector`.
- **Test:** `testdata/scripts/enforced-policies.txt`, the case `calico-selector-with-notin-admits-another-tenant`, and the model of Calico, whose parser is now strict.
