package feature

// EnforcedPolicies evaluates a network policy as Cilium or Calico enforces it: without the labels, addresses and whole policies that
// the plug-in drops, and with all the syntax that it accepts.
const EnforcedPolicies Gate = Release031

// LimitedSenders compares what an open sender's egress rules allow with what a receiver admits. Before it, such a sender could
// send everything everywhere.
const LimitedSenders Gate = Release031
