# An empty flag value or query parameter removed a restriction

**Found by** a newcomer's trial and an independent tester (both models).

**How it showed.** With an unset variable, `remediate --apply --plan "$PLAN"` evicted under a plan that nobody had read, and `silences add --node "$NODE"` muted the whole cluster.

**Cause.** Each command and handler took the empty string as "absent". Two commands had a check of their own.

**Fix.** One check in the root command covers every flag except `--comment` and `--platform-group`. One in the parameter reader covers every `/v1` parameter except the cursors.

**Test.** `TestEveryFlagRefusesAnEmptyValue` in `cmd/plimsoll`, `TestEmptyParameterIsRefused` in `internal/cell/server`.

**Cost.** A script that passed an empty value on purpose must omit the flag.
