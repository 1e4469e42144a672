package feature

// Attachments adds the version of each cluster's first snapshot to the directory, and to the mark of a cluster that a restore
// has lost. A node of release 0.2.0 would drop it, and page for the versions before a resent snapshot.
const Attachments Gate = Release030
