# Values of deploy/helm/plimsoll-agent that all clusters share. argocd.yaml adds those of clusters.yaml.
image: {repository: registry.example.com/plimsoll}
servers:
  - https://plimsoll-0.plimsoll.example.com:443
  - https://plimsoll-1.plimsoll.example.com:443
  - https://plimsoll-2.plimsoll.example.com:443
serviceAccountToken:
  enabled: true
  ca: |
    Replace this line with the PEM certificate of the cell's authority.
podMonitor: {enabled: true}
