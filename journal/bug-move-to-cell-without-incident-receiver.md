# A move was accepted although the target could page for no incident

- **Found by** the tester of the operator's tools.
- **Symptom.** A standing page resolved as `moved` and opened nowhere, and `cluster-unchecked` reached nobody.
- **Cause.** The comparison of receivers counted a webhook in mode `alerts`, and omitted the incidents about checking.
- **Fix.** It also compares the rules whose incidents are delivered, with `cluster-unchecked`, `ledger-stopped`, `window-disputed` and `window-lost`.
- **Test.** `TestMoveToACellWithoutAReceiverOfIncidentsIsRefused`.
- **Cost.** The field `incident_rules` between cells. A target that omits it is not compared.
