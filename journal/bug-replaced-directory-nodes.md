# Replacing the directory's nodes cut other cells off (partly open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** All three nodes were replaced, every file was edited, and `cells add` followed. Another cell never got a later configuration, so an over-commit was `safe` while the fleet's status was clean.
- **Cause.** A cell pulls from the servers in its own copy, and in the file as it was at the start.
- **Fix.** After a failed synchronization, a node of a registered cell reads the directory's servers from its file again. It calls and trusts them as it would after a restart.
- **Test.** `TestFailedSynchronizationReloadsTheDirectoryServers`. The tester's script passes.
- **Cost.** One read of the file for each failed synchronization.
- **Remaining.** If the operator neither edits that cell's file nor runs `cells add` while a known node is left, the cell stays cut off, and only its log says so. No code was tried for that, for lack of time.
  `unedited_cell_map_keeps_old_config.py` in `test/knownbugs` is the expected failure.
