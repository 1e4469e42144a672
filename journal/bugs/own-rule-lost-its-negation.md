# An own rule lost its negation

**Found by** a newcomer's trial (a model).

**How it showed.** With the unquoted `require: ! ('debug' in ns.labels)`, the breach was safe and the conforming namespace alerted.

**Cause.** YAML reads `!` as a tag, and the decoder overwrote every tag.

**Fix.** Every tag outside the core schema is refused. The parser keeps no record of the bare `!`, so the decoder looks at the source text at the node's position.

**Test.** `TestValueThatWouldBeMisreadIsRefusedWithItsLine` in `internal/config`.

**Cost.** A stored configuration has the expression without its `!`, and stays so until the quoted file is applied.
