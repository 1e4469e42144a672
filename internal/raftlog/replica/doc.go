// Package replica replicates a fixed number of logs, each a Raft group, over the members of a cell. Entries are
// opaque. Group 0 is the control group, which also decides the membership.
//
// # Threading
//
// Open blocks on the disk and may be called anywhere. Every method of Set, Start included, must be called on the
// platform.Loop. Every callback runs on the loop, and never inside a call to a method of Set.
//
// # Reading
//
// Options.OnCommit announces how far a group is committed, and the caller pulls entries with Read at its own pace.
// Indexes start at 1 and have no holes. Entries that Raft itself wrote have empty Data. A committed entry is synced
// on a majority, which need not include this node. After a restart the commit index starts at or above
// Options.Checkpoint, but can be lower than it was before.
//
// # Writing
//
// Propose works on any node and is at-least-once: it resends after a leader change, so an entry can be committed
// twice, and also after Propose has failed. ProposeAsLeader appends at most once and in call order.
//
// # Checkpoints
//
// The caller owns checkpoints. It stores the result of GetPositions in each one, and passes that value to Truncate
// once the checkpoint is durable, and to Open at the next start. When the entries that this node needs are gone,
// Options.OnCheckpointNeeded names a peer. The caller fetches that peer's newest checkpoint, makes it durable and
// calls Reset. It must refuse one that ends before the local log starts in any group, because its own checkpoint may be
// the only copy of that part. A crash between those two steps is harmless, because Open does the same as Reset.
//
// A caller whose checkpoint is corrupt opens the Set without one and keeps the log directory. Read then fails with
// ErrCompacted if the log no longer starts at index 1.
//
// # Starting
//
// A cell forms once every node in Options.Peers reports that it has no log, and the same checkpoint or none. A backup
// is therefore restored by putting one checkpoint into otherwise empty data directories. A node that cannot prove
// that its disk is current first runs the protocol of package recovery. Until then requests wait or time out, and
// Status.AwaitedPeers says for whom. Shutdown lets a node return from a reboot while a voter is down.
package replica
