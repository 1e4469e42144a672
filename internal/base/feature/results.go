package feature

// CompactResults stores the alerts and conditions of a result in a binary form that has each string and each list of
// tenants once. A node of an earlier release decodes only JSON.
const CompactResults Gate = Release030
