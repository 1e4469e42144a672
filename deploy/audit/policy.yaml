# The least that the agent needs of the API server's --audit-policy-file. See docs/guides/audit.md.
apiVersion: audit.k8s.io/v1
kind: Policy
omitStages: [RequestReceived, ResponseStarted]
omitManagedFields: true
rules:
  # A deletion of these kinds can be a violation. Only the response says which objects were deleted.
  - level: RequestResponse
    verbs: [delete, deletecollection]
    resources:
      - {group: "", resources: [namespaces, nodes]}
      - {group: networking.k8s.io, resources: [networkpolicies]}
      - {group: resource.k8s.io, resources: [resourceclaims, resourceslices]}
  # Most writes are these, and none is a tenant's.
  - level: None
    userGroups: [system:nodes]
  - level: None
    users: [system:kube-scheduler]
  # The body of a deletion holds only its options, and says whether it is a dry run.
  - level: Request
    verbs: [delete, deletecollection]
  # So does that of an eviction.
  - level: Request
    verbs: [create]
    resources:
      - {group: "", resources: [pods/eviction]}
  # This includes the API server's own lease, whose renewals show that the stream is alive.
  - level: Metadata
    verbs: [create, update, patch]
