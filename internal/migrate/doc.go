// Package migrate continues the data of release 0.1.0. Only it and the packages below it know that release's formats.
//
// The nodes of a stopped cell have different checkpoints, and logs whose tails may not be committed. So they first let
// Raft reconcile the logs, and finish them in the old format. Each node replays from its own checkpoint, and the leader of
// the control log proposes what is missing:
//
//  1. the result of every cut that has none;
//  2. cuts through the end of every action log, until no cluster has work left, and their results;
//  3. a last entry, legacy.CommandMigrated.
//
// Every node has the same state at that entry, and converts it there, in memory. The migration changes no checkpoint
// and deletes no log entry, so a node that crashes starts it again. docs/internals/formats/release-0.1.0.md has the formats, and
// journal/migration.md the reasons.
package migrate
