# After a lost permission, a violation's window read `clear`

**Found by** an independent tester (a model).

**How it showed.** The agent lost its permission for PersistentVolumeClaims. The incident of an exceeded storage quota resolved as `cleared`, the window of a further
violation read `clear`, and `status --exit-code` was 0.

**Cause.** The cell notices a loss of coverage by the rules that a gap names, and naming a rule switched it off in the whole cluster. So the adapters that supply only
a part of a rule's objects named none: storage, device and Capsule's quotas, KAI's priorities, Koordinator's and NVIDIA's devices, and own counters.
The gap of CustomResourceDefinitions also omitted the rules of the custom kinds.

**Fix.** Such a gap names `RULE/KIND`. The rule stays on, the windows are `unchecked`, `window-lost` opens, and the rule's incidents stay open while the loss lasts.
The gap of the definitions has the rules of every custom kind. Naming the whole rule was rejected: a missing permission for Koordinator's devices would have hidden every
over-commit of a DRA pool.

**Tests.** `TestGapOfEveryCheckedKindNamesARule`, `TestGapOfDefinitionsNamesTheRulesOfCustomKinds`, `TestPartialGapIsALossOnlyIfItsPartWasCovered`,
`TestPartialGapKeepsIncidentOpenOnlyDuringALoss`.

**Cost.** A new form of name in a gap's `rules`, and the field `is_coverage_lost` in the incidents' state. An agent that already lacked such a permission reports the loss
when it is upgraded. Without Koordinator's kinds, `unknown-device` is off, because each new pod on a Koordinator card would break it.
The unread objects leave the ledger, so a violation that outlasts the gap alerts again at its end.

**Two regressions,** found by another tester (a model):

- Unreadable definitions switched `unknown-device` off for DRA claims too. It now stays on, and Koordinator's pods are not charged (`TestGapOfDefinitionsNamesTheRulesOfCustomKinds`).
- Gaining the permission for definitions, but not for a custom kind, read as a loss. That kind's scope is now a part of the definitions' (`TestPartialGapWithinAScopeThatWasNeverCoveredIsNoLoss`).

**A bug of that repair,** found by an independent tester (a model): an agent that lost its permission for the definitions dropped all of Koordinator's charges, missed an
over-commit, and repeated another. Omitting only the charges on nodes without a Device failed on a real API server, where the Devices are unread too. The agent now omits
none (`cards.txt` of `TestScripts`).

**Still open:**

- Without that permission, a Koordinator pod on a card that was never read is a false `unknown-device` (`open-bugs.txt`).
  An attempt defined each charged card without limits during the gap. That removed the warning, but replaced the limits that the ledger had kept, and failed the script of `cards.txt`.
  The agent does not know which cards the ledger has.
- A card that failed under its holder before such a gap raises an `unknown-device` at its end.
- Gaining that permission, but not the one for Devices, widens the gap of `unknown-device` and opens `window-lost`.
  That loss is real: the rule is then off for DRA claims too. Keeping it on would raise the false warning above.
