# With TLS and tokens, a trial restore on another host paged

**Found by** an independent tester (a model).

**How it showed.** The directory answered the trial with 401, because its certificate was for no listed host, and the trial paged the real receivers.

**Cause.** Only 409 counted as a refusal. Any other error meant an unavailable directory.

**Fix.** 401 and 403 are refusals too.

**Test.** `TestRestoredInstanceWithRefusedCredentialsIsATrial`.

**Cost.** A real restore with wrong credentials sends nothing until they are corrected; its missing watchdog shows that.

**Still open.** A trial of a backup from before the cell joined the fleet pages (`trial_restore_of_backup_before_join_pages.py`). It has no stored
confirmation, like a running cell that awaits `cells add`, which gets 409 too and must page. No fix was built.

An independent tester (a model) confirmed the cost: a real restore with a refused token pages nobody. Its requests equal those of a trial.
