// Package ledger applies the actions of one cluster in version order and evaluates the rules on each.
//
// The package is pure: it does no I/O of its own and reads no clock. Its output, evidence included, depends only on the
// actions, the configuration and the times that the caller passes: not on the shard count, the batch boundaries or a
// checkpoint in between.
//
// A batch passes through three stages, each a package that keeps its state private:
//
//  1. router resolves names, holds namespaces, policies, pods and the index of live claims, and sends each operation to a
//     tenant ledger. The later stages read its router.Directory.
//  2. tenant holds the entries of claims, and quotas, sharded by tenant. It turns operations into
//     charges, tagged with their position in version order. The last stage reads its tenant.Records.
//  3. owner holds nodes and pools, sharded by their index. Each shard merges its charges in version order and prices them.
//
// At the end of an action, each stage evaluates the rules on the subjects that it touched. Package report merges those
// results into alerts, and keeps the active conditions. This package runs the stages. docs/reference/ledger.md has the details.
package ledger
