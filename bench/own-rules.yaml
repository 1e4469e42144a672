# Twenty typical own rules, for `bench --config`. A simulated fleet satisfies them all, so its ground truth stays valid.
own_rules:
  - name: own-acme-zones
    subject: pod
    when: pod.tenant == 'acme'
    require: pod.node.labels[?'topology.kubernetes.io/zone'].orValue('') != 'us-east-1a'
  - name: own-globex-zones
    subject: pod
    when: pod.tenant.startsWith('globex')
    require: "!(pod.node.labels[?'topology.kubernetes.io/zone'].orValue('') in ['cn-north-1a', 'cn-north-1b'])"
  - name: own-regulated-tenants
    subject: pod
    when: pod.tenant in ['initech', 'umbrella', 'hooli']
    require: "'topology.kubernetes.io/zone' in pod.node.labels"
  - name: own-production-not-on-spot
    subject: pod
    when: pod.namespace.labels[?'environment'].orValue('') == 'prod'
    require: pod.node.labels[?'karpenter.sh/capacity-type'].orValue('') != 'spot'
  - name: own-namespace-zone
    subject: pod
    when: "'required-zone' in pod.namespace.labels"
    require: pod.node.labels['topology.kubernetes.io/zone'] == pod.namespace.labels['required-zone']
  - name: own-no-tenant-on-control-plane
    subject: pod
    when: pod.tenant != ''
    require: "!('node-role.kubernetes.io/control-plane' in pod.node.labels)"
  - name: own-cpu-limit
    subject: pod
    require: pod.requests[?'cpu'].orValue(0) <= 64000
  - name: own-memory-for-each-cpu
    subject: pod
    require: pod.requests[?'memory'].orValue(0) <= (pod.requests[?'cpu'].orValue(0) + 1000) * 64 * 1024 * 1024
  - name: own-development-size
    subject: pod
    when: pod.namespace.labels[?'environment'].orValue('') == 'dev'
    require: pod.requests[?'cpu'].orValue(0) <= 32000
  - name: own-no-huge-pages
    subject: pod
    when: pod.tenant != ''
    require: pod.requests.all(resource, !resource.startsWith('hugepages-'))
  - name: own-gpu-nodes-for-gpu-pods
    subject: pod
    when: pod.node.labels[?'nvidia.com/gpu.product'].orValue('') == 'H100'
    require: pod.tenant == '' || 'nvidia.com/gpu' in pod.requests
  - name: own-claims-of-a-pod
    subject: pod
    require: pod.claims.all(c, size(c.devices) <= 16)
  - name: own-devices-of-a-claim
    subject: claim
    require: size(claim.devices) <= 16
  - name: own-no-admin-in-production
    subject: claim
    when: claim.namespace.labels[?'environment'].orValue('') == 'production'
    require: claim.devices.all(d, !d.admin)
  - name: own-device-zones
    subject: claim
    when: claim.tenant == 'acme'
    require: claim.devices.all(d, d.pool.node.labels[?'topology.kubernetes.io/zone'].orValue('') != 'us-east-1a')
  - name: own-share-size
    subject: claim
    require: claim.devices.all(d, d.amounts[?'memory'].orValue(0) <= 80 * 1024 * 1024 * 1024)
  - name: own-environment-label
    subject: namespace
    when: ns.tenant != ''
    require: ns.labels[?'environment'].orValue('') in ['prod', 'dev', 'staging', 'batch', 'research', 'preview']
  - name: own-namespace-name
    subject: namespace
    when: ns.tenant != ''
    require: "!ns.name.matches('^(kube|openshift)-')"
  - name: own-zone-label
    subject: node
    require: "'topology.kubernetes.io/zone' in node.labels"
  - name: own-pool-size
    subject: pool
    require: size(pool.devices) <= 4096
