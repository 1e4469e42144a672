# Unquoted names changed in a cell map and a token file

Found by a developer (a model), who looked for the configuration's former mistake in the other YAML files.

**Symptom.** A node with `clusters: [007, 1.10, no]` in its cell map served the patterns `7`, `1.1` and `false`. A token's clusters changed in the same way.

**Cause.** The library guesses each scalar's type, and then formats it again for a string field.

**Fix.** `base/strictyaml` quotes the scalars first. Refusing them would have broken files with `name: 1`, which were read correctly.

**Tests.** `TestReadFileKeepsTextOfUnquotedNames`, `TestReadTokenFileKeepsTextOfUnquotedClusters`.

**Cost.** Each file is parsed twice. Not measured.
