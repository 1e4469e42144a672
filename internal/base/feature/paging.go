package feature

// DeliveryFailover lets a node that cannot reach an endpoint assign it to another. A node of an earlier release delivers
// only while it leads, so it would ignore its assignment.
const DeliveryFailover Gate = Release030

// RequiredFeedGeneration refuses a cursor without a generation whose seq a restore or a data loss may have used twice.
// It covers only the losses from its activation on, so an upgrade alone refuses no reader.
const RequiredFeedGeneration Gate = Release030

// LateHeartbeatCheck makes it a source fault if a heartbeat names a version that the chain has already passed without an
// action. Faults are part of a result's digest.
const LateHeartbeatCheck Gate = Release030

// ConfirmedHeartbeats keeps a single heartbeat without a time from ending a source's silence.
const ConfirmedHeartbeats Gate = Release030

// DisabledRuleHistory records the versions at which each rule was off, so that a window can name it.
const DisabledRuleHistory Gate = Release030

// AuditReceivers lets each agent state what its audit receiver has received and holds, and the cell keep that. A node of
// an earlier release refuses such a report.
const AuditReceivers Gate = Release030

// ReplayedActions lets a source mark the actions whose time is only an upper bound, and pages a warning for a breach
// among them that may have outlasted its delay.
const ReplayedActions Gate = Release030

// UploadIDs lets the parts of a snapshot or a transaction name their upload.
const UploadIDs Gate = Release030
