# Replacing the directory's nodes cut other cells off (open)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** All three nodes were replaced, every file was edited, and `cells add` followed. Another cell never got a later configuration, so an over-commit was `safe` while the fleet's status was clean.
- **Cause.** A cell pulls from the servers in its own copy, and in the file as it was at the start.
- **Code was tried, but is not included.** After a failed synchronization, a node of a registered cell reads the directory's servers from its file again. It calls and trusts them as it would after a restart.
  The tester's script passed with that change. It missed the deadline for product code.
- **Test.** `replaced_directory_nodes_strand_other_cells.py` in `test/knownbugs` is the expected failure.
