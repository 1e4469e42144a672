package feature

// LimitTakeover lets another cell page for the fleet's limits while the directory's cell does not answer. A node of
// release 0.2.0 would give such an incident another ID, and end it as the leader.
const LimitTakeover Gate = Release030
