# Concurrent `tokens` commands undid each other

- **Found by** an independent tester (a model).
- **Symptom.** Of 20 tokens rotated five at a time, 4 revoked ones still worked and 8 new ones did not. Every command exited 0.
- **Cause.** Each command read, changed and replaced the file without a lock.
- **Fix.** An edit holds `flock` on the file's directory. A lock on the file would not survive its replacement.
- **Test.** `TestConcurrentTokenEditsAllApply`.
- **Cost.** None.
