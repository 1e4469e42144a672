image:
  # Required. An image built from the repository's Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
imagePullSecrets: []

# Required. The name of this cluster in the cell.
cluster: ""
# Required. The API URLs of the cell's nodes.
servers: []
# Required. A Secret with the keys token (a write token for the cluster) and ca.crt (the cell's authority).
# With serviceAccountToken.enabled it needs only ca.crt, and serviceAccountToken.ca can replace it.
credentialsSecret: ""

# Authenticates with a projected token of the agent's service account. The cell needs `plimsoll tokens bind` for this cluster.
serviceAccountToken:
  enabled: false
  # The default is plimsoll:CLUSTER.
  audience: ""
  # The kubelet renews the token after 80% of this time. The rest is how long ingest outlasts an outage of the API server.
  expirationSeconds: 86400
  # The PEM certificate of the cell's authority, which is not a secret.
  ca: ""

# One agent sends. The others follow the cluster too, on other nodes, and take over within a second.
replicas: 2

# Reading etcd gives the lowest latency. deploy/etcd/create-reader.sh creates a user that can read only the followed kinds.
etcd:
  endpoints: []
  # A Secret with the keys ca.crt, tls.crt and tls.key. Required with endpoints.
  tlsSecret: ""
  # The API server's --etcd-prefix.
  prefix: /registry
  # The agent exits if its certificate can read Secrets, as every certificate can without etcd's authentication. Set this only if
  # whoever can read tlsSecret, or run a pod in this namespace, may read and write all of etcd.
  allowSecretAccess: false

ownCounters:
  # The custom resources that the own_counters of the cell's configuration read, by API group, as in {example.com: [licenseservers]}.
  resources: {}

# How commit order is proven through the API server: bookmarks or revisions. revisions is about ten times as fast, and grants
# `watch` on the usual built-in kinds, including ConfigMaps but not Secrets. The agent requests only their metadata, but RBAC
# cannot enforce that. It does not apply with etcd.endpoints.
orderProof: bookmarks
revisionProof:
  # Further kinds to watch, by API group, as in {cert-manager.io: [certificates, orders]}. Name those that are written often.
  extraResources: {}
  # Every resource in the API server's --etcd-servers-overrides, as in [events].
  separateResources: []

# Receives the API server's audit webhook, so that writes across tenants page. See docs/guides/audit.md.
audit:
  # A Secret with the keys tls.crt, tls.key and token. Setting it turns the webhook on.
  secret: ""
  # The address of the Service. An API server usually cannot resolve a Service's name.
  clusterIP: ""
  # Patterns of the users and groups of tenants. A service account belongs to the tenant of its namespace.
  tenantUsers: []
  tenantGroups: []

# For the Prometheus Operator.
podMonitor:
  enabled: false
  interval: 15s
  labels: {}

podAnnotations: {}

# Further flags of `plimsoll agent`, such as --tenant-label=team or --pod-cidr=10.244.0.0/16.
extraArgs: []

resources:
  requests:
    cpu: 100m
    # 448Mi for about 150,000 pods, and three times the default of --buffer-mib for an outage of the cell.
    memory: 1216Mi

nodeSelector: {}
tolerations: []
priorityClassName: ""
