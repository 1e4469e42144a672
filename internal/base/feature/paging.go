package feature

// DeliveryFailover lets a node that cannot reach an endpoint assign it to another. A node of an earlier release delivers
// only while it leads, so it would ignore its assignment.
const DeliveryFailover Gate = Release030

// RequiredFeedGeneration refuses a cursor without a generation whose seq a restore or a data loss may have used twice.
// It covers only the losses from its activation on, so an upgrade alone refuses no reader.
const RequiredFeedGeneration Gate = Release030
