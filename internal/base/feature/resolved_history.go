package feature

// SharedResolvedHistory divides the retained resolved incidents among the tenants. Before it, the oldest were forgotten,
// so that the storm of one tenant erased the history of all others.
const SharedResolvedHistory Gate = Release030
