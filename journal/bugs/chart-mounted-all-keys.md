# Each pod of the chart mounted the keys of all nodes

**Found by** a review of the manual's caveats (a model).

**How it showed.** Whoever could read the files of one container could act as any node.

**Cause.** A StatefulSet has one pod template, so each pod mounted the whole Secret.

| Option | Outcome |
|---|---|
| One StatefulSet or Deployment for each node | Rejected without a run. A pod's DNS name and claim derive from its StatefulSet's name, and certificates, agents and the membership have those names. An upgrade would also delete all pods at once. |
| A sidecar that copies the node's key | Rejected: the sidecar has all keys. |
| `subPathExpr` alone | The kubelet never updates a subpath, so a renewal with a new key would be ignored until the certificate expired. |
| `subPathExpr` for the key, and a restart for a new one | Chosen |

**Fix.** Certificates and the authority stay in a directory that the kubelet updates. The key is a subpath. After an update of the Secret its link count is 0; if the certificate then has another key, the node drains and exits, and the kubelet mounts the new file when the container restarts (`prepareSubpathTarget` compares the two files). Nodes take turns by name, and only while all serve, so a bad Secret stops one node.

**Tests.** `TestNodeMountsOnlyItsOwnKey` in `test/kubernetes`, `TestKeyMountIsStaleOnlyForACertificateOfAnotherKey` in `internal/security`, `TestNodesRestartForNewKeysInTurnsWhileAllServe` in `internal/cell/rollout`. No test runs a kubelet. A real node whose key was a descriptor of a deleted file exited 120 s after a renewal.

**Cost.** A new key restarts each node once, within 12 minutes for three nodes. While a member is down the others keep their former certificates.

**Remaining.** The host of a pod still has all keys.
