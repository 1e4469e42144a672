package feature

// WithdrawnLimits keeps the last limit of a node's resource without a unit while it is withdrawn and in use. Before it, such a
// resource could return in a finer unit without a conversion of its pods' requests.
const WithdrawnLimits Gate = Release031
