# A cell's fleet limits stopped paging when it joined a fleet

- **Found by** an independent tester (a model).
- **Symptom.** `plimsoll limits` said `exceeded`, and no incident opened.
- **Cause.** Only the directory's cell watched limits, and it had another configuration.
- **Fix.** Until the configuration is shared, each cell watches its own limits, also while it awaits `cells add`. It then ends its breaches, and the directory's cell takes over.
- **Test.** `TestCellPagesForItsOwnLimitUntilTheConfigurationIsShared`.
- **Cost.** Two cells that each brought the same limit both page for it, and a breach that outlasts `config apply --fleet` pages again from the directory's cell.
