package feature

// DeliveryFailover lets a node that cannot reach an endpoint assign it to another. A node of an earlier release delivers
// only while it leads, so it would ignore its assignment.
const DeliveryFailover Gate = Release030
