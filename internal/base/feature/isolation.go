package feature

// PartitionParents makes a hold on a device conflict with one on any of its partitions. It adds fields to the stored holds.
const PartitionParents Gate = Release030

// DevicePluginMigration keeps the GPUs of NVIDIA's device plug-in charged on a node without GPU labels while the plug-in is
// absent. It adds charges, and a retained value.
const DevicePluginMigration Gate = Release030

// VolcanoDeviceClasses charges the claims of Volcano's pods to the limits that their queue has for device classes.
const VolcanoDeviceClasses Gate = Release030

// OrderedPolicies evaluates admin, Cilium and Calico policies, egress rules and separate networks, and lists every namespace
// that an ipBlock admits. It changes put_policy and the ingress of a bind.
const OrderedPolicies Gate = Release030

// AddressScopes makes an address exclusive only within its VPC, and lets the pods of one virtual machine share it.
const AddressScopes Gate = Release030

// IsolationGaps adds the coverage gaps of the devices that no rule checks.
const IsolationGaps Gate = Release030

// IdentityHolds adds the families device-id and fabric with their rules, and the checks of InfiniBand GUIDs and of the nodes
// of a claim.
const IdentityHolds Gate = Release030

// TrafficCapture adds the family route with its rule, and the checks of Services, EndpointSlices, Ingresses and Gateways.
const TrafficCapture Gate = Release030

// DeviceTaints makes the allocation of a device with an untolerated taint unknown-device.
const DeviceTaints Gate = Release030

// StrandedAllocations adds the family stranded, whose counters have a stored timer, and its finding.
const StrandedAllocations Gate = Release030

// SystemRoleBindings states a RoleBinding that reaches the credentials of a system namespace as a cluster-wide binding.
const SystemRoleBindings Gate = Release030
