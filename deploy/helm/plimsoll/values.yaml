image:
  # Required. An image built from the repository's Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
imagePullSecrets: []

# 3 or 5; 1 for a trial. Changing it does not change the membership of a cell that has formed.
replicas: 3

# Required. A Secret with ca.crt, and with POD.crt and POD.key for each pod, from `plimsoll certs`.
tlsSecret: ""
# Required. A Secret with tokens.yaml, from `plimsoll tokens create`.
tokensSecret: ""
# A Secret with one key for each secret that the configured receivers name.
receiversSecret: ""
# A Secret whose keys become environment variables, such as AWS_ACCESS_KEY_ID, for the store at archive.url.
archiveSecret: ""

storage:
  size: 50Gi
  # The default is the cluster's default storage class.
  className: ""

# Further flags of `plimsoll serve`.
extraArgs: []

resources:
  requests:
    cpu: "2"
    memory: 4Gi

# No two pods run where this node label is equal.
topologyKey: kubernetes.io/hostname
nodeSelector: {}
tolerations: []
priorityClassName: ""
