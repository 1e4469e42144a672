# `config validate` accepted a retention of 8 bytes

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** `alert_bytes: 8` was valid, and deleted every alert. In the rewritten core `config apply` refused it, but `config validate` still
passed it.

**Cause.** Only the server checked the limits, against its data.

**Fix.** `config validate` makes the same check for an empty store, and takes `--allow-deletion` too.

**Tests.** `TestValidateRefusesRetentionThatKeepsNextToNothing`.

**Cost.** A file with a limit below 1 MiB or one hour needs the flag.
