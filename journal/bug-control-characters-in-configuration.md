# config validate accepted characters that config apply refused or changed

**Found by** an independent tester (a model), as a lead. It repeated on a real node.

**How it showed.** A file with an escaped U+007F to U+009F, U+FFFE or U+FFFF was valid, and `config apply` failed. With U+0085 it succeeded, and stored a space.
The other control characters were stored as given.

**Cause.** A configuration is sent as JSON and read as YAML. JSON leaves those characters unescaped, and YAML refuses them or takes one for a line break.

**Fix.** Reading a configuration refuses them, escaped or not. It also refuses the label key `<<`, which another tester (a model) saw `config get` print as a merge key.

**Tests.** `internal/config/characters_test.go`.

**Cost.** None.
