# Volumes and their quotas depended on spelling

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Two tenants shared a local path or an iSCSI LUN, and it was `safe`. | The storage's name had the zone beside the node, or the portal's default port. | A term that names nodes contributes only those, and the default port is removed. |
| A quota for a VolumeAttributesClass was exceeded, and it was `safe`. | A claim counted for one class. Kubernetes charges those of its spec, its status and its pending change. | It counts for each. |

The same tester found three further omissions. Each is now a coverage gap, and remains unchecked: the queue of a pod whose PodGroup is gone,
KAI's shares in MiB on a node without the memory label, and requests that own rules and fleet limits do not see because they are not charged to a node.

**Test.** `TestScripts/storage` in `internal/source/kube/adapters`, and the last scripts of `cards` and `queues`.

**Cost.** Not measured.
