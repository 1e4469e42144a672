# A token that root revoked still worked

- **Found by** an independent tester (a model).
- **Symptom.** In the documented systemd layout, `tokens revoke` exited 0, the token kept working, and the node's next start failed.
- **Cause.** The replacement file kept the mode but got root's group, so the node could not read it and kept its previous tokens.
  `plimsoll certs` had the same fault, and both replaced a symbolic link instead of its target.
- **Fix.** `replaceFile` follows links and keeps the owner and group. If it cannot, the command fails and the file stays.
- **Tests.** `TestReplacedFilesKeepOwnerAndGroup`, `TestRevocationFollowsSymbolicLink`.
- **Cost.** A user other than root can no longer replace a file that another user owns.
