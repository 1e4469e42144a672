# A cell that joined a fleet broke `usage` and `report`

**Found by** an operator's test of `cells add` with an archive.

**Cause.** The cell has archived below two fleet IDs, and the commands selected its timelines by name alone, which is refused as "unrelated cells".

**Fix.** `usage`, `report` and `holders` take the fleet's ID from the timeline of the cell that they ask. `restore` still needs `--timeline` there, because it asks no cell and a wrong guess would restore other state.

**Test.** `cells`: `TestHistoryIsFoundInTheArchiveOfAFormerCell`. **Cost.** None.
