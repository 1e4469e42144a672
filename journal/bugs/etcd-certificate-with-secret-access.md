# Outside the chart, the agent accepted an etcd certificate that reads Secrets

**Found by** a review of the known limits by a model.

**How it showed.** Without etcd's authentication any certificate can read and write every key, and the agent used one without a word.

**Cause.** `--etcd-refuse-secret-access` was off by default.

**Fix.** It is on by default, and `=false` turns it off.

**Test.** `TestEtcdUserReadsOnlyFollowedKinds` in `test/kubernetes`, which no longer passes the flag.

**Cost.** Such an agent exits after the upgrade until it gets a restricted user or that value.
