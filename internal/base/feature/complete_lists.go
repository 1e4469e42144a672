package feature

// CompleteLists makes alerts and incidents list all their tenants and nodes. A list that ended at 1,000 tenants or 256
// nodes matched every later name, so a tenant's token read alerts that did not affect it.
const CompleteLists Gate = Release031

// SeizedNamespaces makes the ledger store the owners from which foreign writes have taken a namespace. Their tokens
// missed the finding.
const SeizedNamespaces Gate = Release031
