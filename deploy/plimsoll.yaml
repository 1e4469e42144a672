# An example of every setting. All are optional: see docs/reference/configuration.md.
rules:
  quota-exceeded: {severity: critical}
  capacity-shrunk: {mode: record}
  unknown-device: {mode: off, clusters: [{cluster: "eu-*", mode: record}]}

own_rules:
  - name: own-acme-in-eu
    subject: pod
    when: pod.tenant == 'acme'
    require: pod.node.labels[?'topology.kubernetes.io/region'].orValue('') == 'eu-west-1'
    message: acme may run only in eu-west-1
    severity: critical

own_counters:
  - name: seats
    limits: {resource: licenseservers.example.com, counter: object.metadata.name, amount: object.spec.seats}
    charges:
      resource: pods
      when: "'example.com/license' in object.metadata.labels"
      counter: object.metadata.labels['example.com/license']
      amount: 1

fleet_limits:
  - {name: h100, limit: 8, resource: nvidia.com/gpu, node_selector: {match_labels: {nvidia.com/gpu.product: NVIDIA-H100-80GB-HBM3}}}

oversubscription:
  - resource: cpu
    node_selector: {match_labels: {tier: batch}}
    ratio: 1.5

pinned_limits:
  - {cluster: eu-1, pool: node7/gpu, counter: memory, limit: 80Gi}

exceptions:
  - rule: network-exposed
    cluster: eu-1
    subject: {namespace: acme-shared}
    reason: acme and globex share this service until the migration ends
    expires: 2027-03-01T00:00:00Z

maintenance_windows:
  - cluster: eu-1
    rules: [capacity-inflated, cluster-unchecked]
    start: 2027-02-01T22:00:00Z
    end: 2027-02-02T02:00:00Z
    reason: GPU driver upgrade

retired_clusters: [eu-0]
expected_clusters: [eu-1, eu-2]

receivers:
  - name: on-call
    alertmanager:
      urls: [https://alertmanager-0.example.com, https://alertmanager-1.example.com]
      labels: {cell: europe}
    bearer_token_secret: alertmanager-token
  - name: tickets
    webhook: {url: https://tickets.example.com/plimsoll, signing_secret: tickets-key}
    filter: {clusters: ["eu-*"], rules: [quota-exceeded, queue-exceeded], severity: warning}

incidents: {unchecked_after: 1m, resolve_after: 5m}
retention: {verdict_age: 30d, verdict_bytes: 8Gi, alert_age: 90d, alert_bytes: 8Gi}
console_url: https://plimsoll.example.com
