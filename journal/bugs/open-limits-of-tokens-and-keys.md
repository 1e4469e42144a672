# Two security bugs that stay open

**Found by** a review of the manual's caveats (a model). The options below were judged from the code and the formats. None was built.

| Bug | Options, and what stands against each | Test |
|---|---|---|
| A node of 0.2.0 refuses a token file with a scope, and so ignores later revocations | That release cannot change. A second file, or a second YAML document, would hide those tokens from a node of 0.3.0, and its `tokens` commands delete a second document. | `TestOpenBugRevocationBesideALimitedTokenIsUnreadableByRelease020` |
| Every pod of the chart mounts all keys | A `subPathExpr` mount gives each its own, but the kubelet never updates such a mount, so a renewed certificate would need a restart. A copying sidecar still has all keys. It needs one StatefulSet for each node, or a CSI driver. | `TestOpenBugEveryNodeMountsAllKeys` |
