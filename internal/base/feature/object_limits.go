package feature

// ObjectLimits lowers the limits of what the agent spends on one object and one tenant, and names the tenant of an object that
// is not evaluated in its coverage gap. The cell keeps what that object has stated, and pages for the tenant. It also removes
// the caps of the adapters that dropped a part of an object.
const ObjectLimits Gate = Release031

// PortSets evaluates the ports of a policy's rule together, so that no peer is dropped for their product.
const PortSets Gate = Release031
