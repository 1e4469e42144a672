# Tests that the fixes of feature version 4 had weakened

**Found by** a reader (a model) who had written none of them, in every changed test since release 0.3.0.

| Test | Weakness | Now |
|---|---|---|
| The simulation of an emptied store | A missing cursor read as the zero time, which passed both checks. | The time must not be zero. |
| The properties of `reachability` | They ran only with port sets. | They also run without. |
| The script of HAMi's unknown memory factor | It was replaced, but feature version 3 still has that behaviour. | `TestScriptsOfFeatureVersion3` has it. |
| The stored fixtures | Two clusters were exempt from one finding in every release. | One is, in each release. |

Two changes stand. `TestHoldersAndUsageNeedNoConfiguration` sends its releases before its binds, because a later batch could overtake them, which rightly reads `uncertain`.
The forged writer of `network-status` takes two commits, as on a real API server, but no committed test shows that one commit is impossible there.
