# With TLS and tokens, a trial restore on another host paged

**Found by** an independent tester (a model).

**How it showed.** The directory answered the trial with 401, because its certificate was for no listed host, and the trial paged the real receivers.

**Cause.** Only 409 counted as a refusal. Any other error meant an unavailable directory.

**Fix.** 401 and 403 are refusals too.

**Test.** `TestRestoredInstanceWithRefusedCredentialsIsATrial`.

**Cost.** A real restore with wrong credentials sent nothing, [until a later fix](bug-restore-with-refused-credentials-is-silent.md).
