package feature

// AnyTenantIndex adds an index term for the alerts whose list of tenants is full. Index entries are sealed, so a node of
// release 0.2.0 would hold other values than its peers under the same keys.
const AnyTenantIndex Gate = Release030
