# A drain discarded a joined cell's limits

- **Found by** an independent tester (a model).
- **Symptom.** A cell that had `fleet_limits` before it joined was drained. A breach in its former cluster no longer paged.
- **Cause.** Without a shared configuration only that cell checks its limits, and the drain did not look at them.
- **Fix.** The drain is refused until the configuration is shared or the limits are removed.
- **Test.** `TestCellWithItsOwnLimitsIsDrainedOnlyOnceTheConfigurationIsShared`.
- **Cost.** The optional field `has_own_limits` of a cell's load.
