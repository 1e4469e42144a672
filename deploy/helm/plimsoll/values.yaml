image:
  # Required. An image built from the repository's Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
imagePullSecrets: []

# 3 or 5; 1 for a trial. Changing it does not change the membership of a cell that has formed.
replicas: 3

# Required without certManager.enabled. A Secret with ca.crt, and with POD.crt and POD.key for each pod, from `plimsoll certs`.
tlsSecret: ""
# Required. A Secret with tokens.yaml, from `plimsoll tokens create`.
tokensSecret: ""
# A Secret with one key for each secret that the configured receivers name.
receiversSecret: ""
# A Secret whose keys become environment variables, such as AWS_ACCESS_KEY_ID, for the store at archive.url.
archiveSecret: ""

certManager:
  # Reads each pod's certificate from the Secret POD-tls, which has the keys tls.crt, tls.key and ca.crt.
  enabled: false
  # Creates a Certificate for each of those Secrets, as in {name: plimsoll, kind: Issuer}. Use an issuer for Plimsoll alone.
  issuerRef: {}
  # Further host names of every certificate. Those of the Services and of the Ingress are included.
  extraDNSNames: []

# A Job applies this configuration after each install, upgrade and rollback.
config:
  # The content of a configuration file. It is a string, because Helm would read `mode: off` as a boolean.
  text: ""
  # Required with text. A Secret whose key token is an admin token.
  tokenSecret: ""
  # Confirms a retention setting that deletes most verdicts or alerts.
  allowDeletion: false

# A Job replaces the outdated pods, one at a time, after each upgrade and rollback.
rollout:
  enabled: true
  # How long all pods must have been ready before the next is evicted.
  minReadySeconds: 10
  timeoutSeconds: 900

jobResources:
  requests:
    cpu: 50m
    memory: 64Mi

ingress:
  # Setting it creates the Ingress.
  host: ""
  # Also routes POD.HOST to each pod, for agents in other clusters.
  perNode: false
  className: ""
  # The nodes accept only TLS, so tell the controller to pass it through, or to use HTTPS toward them.
  annotations: {}
  # The certificate of a controller that terminates TLS.
  tlsSecret: ""

# For the Prometheus Operator.
serviceMonitor:
  enabled: false
  # Required with enabled. A Secret whose key token is a read token.
  tokenSecret: ""
  interval: 15s
  labels: {}

podAnnotations: {}
serviceAnnotations: {}

storage:
  size: 50Gi
  # The default is the cluster's default storage class.
  className: ""

# Further flags of `plimsoll serve`.
extraArgs: []

# A node budgets 90% of limits.memory, or without that, requests.memory. Half of the budget is for ledgers.
resources:
  requests:
    cpu: "2"
    memory: 4Gi

# No two pods run where this node label is equal.
topologyKey: kubernetes.io/hostname
nodeSelector: {}
tolerations: []
priorityClassName: ""
