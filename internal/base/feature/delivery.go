package feature

// ClusterLabelWithoutEpoch omits the epoch from the Alertmanager label cluster of each incident that opens from then on.
// A node of an earlier release would post the same incident under another label.
const ClusterLabelWithoutEpoch Gate = Release031

// InheritedAlertmanagerLabels gives a new URL of a receiver the labels under which its other URLs got each incident.
const InheritedAlertmanagerLabels Gate = Release031

// MovedRemovals makes the new cell of a cluster send the resolutions that a removed Alertmanager is owed.
const MovedRemovals Gate = Release031

// ImmediateRecurrencePages sends an incident that may be resent again at once, if its breach recurs.
const ImmediateRecurrencePages Gate = Release031
