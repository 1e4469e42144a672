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
credentialsSecret: ""

# One agent sends. The others stand by and do not watch the cluster.
replicas: 2

# Reading etcd lowers the latency. Its client certificate usually permits reading and writing every key.
etcd:
  endpoints: []
  # A Secret with the keys ca.crt, tls.crt and tls.key. Required with endpoints.
  tlsSecret: ""

# Further flags of `plimsoll agent`, such as --tenant-label=team or --pod-cidr=10.244.0.0/16.
extraArgs: []

resources:
  requests:
    cpu: 100m
    memory: 512Mi

nodeSelector: {}
tolerations: []
priorityClassName: ""
