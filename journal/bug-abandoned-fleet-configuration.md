# An abandoned `config apply --fleet` applied after a later one

- **Found by** an independent tester (a model).
- **Symptom.** A request that waited in a paused node switched a rule off, after the operator had applied the unchanged file.
- **Cause.** An equal document passed for a repetition, and took no revision.
- **Fix.** It takes a revision of the fleet, and each cell takes exactly one of its own for that.
  A first version marked the revision as applied afterwards. The leader could then apply it a second time, which would refuse the operator's next request.
- **Test.** `TestUnchangedFleetConfigurationRefusesEarlierRequestsInEveryCell`.
- **Cost.** The field `config_change`, and one more entry for each change.
