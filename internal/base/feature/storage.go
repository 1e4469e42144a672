package feature

// StorageNames has the agent hold storage under each name that reaches it: a LUN's portals and ports, and the nodes of a local path.
// The ledger compares a local path on any node with those on single nodes.
const StorageNames Gate = Release031

// StorageWriters has the agent count a pod as a reader only if the kubelet mounts its volume read-only, in every kind of container.
// The ledger does not exempt a tenant's first write as existing.
const StorageWriters Gate = Release031
