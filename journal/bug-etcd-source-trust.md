# The etcd source read another cluster, omitted defaults and accepted unsound versions

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With two clusters in one etcd and no `--etcd-prefix`, the agent checked the wrong one, and its own read `current`. | It verified only that some `kube-system` existed under the prefix. | It compares that namespace's UID with the API server's, and exits. |
| A namespace from before Kubernetes 1.21 matched no selector on its name, and a Node with an empty `allocatable` raised a false `node-overcommit`. | The API server applies those defaults on reading. | The source applies them too. |
| A deletion at the revision of a compaction was omitted without an error. | Two bugs of etcd. The tester saw the first up to 3.5.15, and etcd's changelog has the second fixed in 3.4.36 and 3.5.18. | Older versions are refused. |

**Test.** `TestPrefixOfAnotherClusterIsRefused`, `TestDecodeObjectAppliesDefaultsOfAPIServer` and `TestVerifyVersionRefusesUnsoundProgressNotifications` in `internal/source/kube/etcd`.
The last one now expects the refusal of 3.4.31 to 3.4.35 and 3.5.13 to 3.5.17.

**Cost.** The etcd source exits on those versions, which release 0.1.0 accepted.
