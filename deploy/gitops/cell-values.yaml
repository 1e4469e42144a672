# Values of deploy/helm/plimsoll for a cell that checks the 60 clusters of clusters.yaml. See docs/guides/gitops.md.
image: {repository: registry.example.com/plimsoll}
topologyKey: topology.kubernetes.io/zone
resources:
  requests: {cpu: "8", memory: 16Gi}
storage: {size: 100Gi}

certManager:
  enabled: true
  issuerRef: {name: plimsoll, kind: Issuer}
tokensSecret: plimsoll-tokens
receiversSecret: plimsoll-receivers

ingress:
  host: plimsoll.example.com
  perNode: true
  className: haproxy
  annotations: {haproxy.org/ssl-passthrough: "true"}

serviceMonitor: {enabled: true, tokenSecret: plimsoll-metrics}

config:
  tokenSecret: plimsoll-admin
  text: |
    console_url: https://plimsoll.example.com
    receivers:
      - name: on-call
        alertmanager: {urls: [https://alertmanager.example.com]}
        bearer_token_secret: alertmanager-token
    # A cluster whose agent never connects pages too.
    expected_clusters: [
      eu-1, eu-2, eu-3, eu-4, eu-5, eu-6, eu-7, eu-8, eu-9, eu-10,
      eu-11, eu-12, eu-13, eu-14, eu-15, eu-16, eu-17, eu-18, eu-19, eu-20,
      us-1, us-2, us-3, us-4, us-5, us-6, us-7, us-8, us-9, us-10,
      us-11, us-12, us-13, us-14, us-15, us-16, us-17, us-18, us-19, us-20,
      ap-1, ap-2, ap-3, ap-4, ap-5, ap-6, ap-7, ap-8, ap-9, ap-10,
      ap-11, ap-12, ap-13, ap-14, ap-15, ap-16, ap-17, ap-18, ap-19, ap-20]
