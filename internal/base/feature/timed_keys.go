package feature

// TimedKeys adds the time of its opening to the webhook-id of an incident whose action may be a resent one. A node of an
// earlier release would send the same event under another webhook-id.
const TimedKeys Gate = Release031
