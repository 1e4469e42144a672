apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}-{{ .Release.Name }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
rules:
  - apiGroups: [""]
    resources: [namespaces, nodes, persistentvolumeclaims, persistentvolumes, pods, resourcequotas, services]
    verbs: [list, watch]
  - apiGroups: [discovery.k8s.io]
    resources: [endpointslices]
    verbs: [list, watch]
  - apiGroups: [networking.k8s.io]
    resources: [ingressclasses, ingresses, networkpolicies]
    verbs: [list, watch]
  - apiGroups: [resource.k8s.io]
    resources: [deviceclasses, devicetaintrules, resourceclaims, resourceslices]
    verbs: [list, watch]
  - apiGroups: [rbac.authorization.k8s.io]
    resources: [clusterrolebindings, clusterroles, rolebindings, roles]
    verbs: [list, watch]
  - apiGroups: [scheduling.k8s.io]
    resources: [priorityclasses]
    verbs: [list, watch]
  - apiGroups: [apiextensions.k8s.io]
    resources: [customresourcedefinitions]
    verbs: [list, watch]
  # Leases show a restore of etcd in an idle cluster, and make a backfill faster. No check depends on them.
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [list, watch]
  # The following are read only in a cluster that defines them. Quotas and schedulers:
  - apiGroups: [capsule.clastix.io]
    resources: [customquotas, globalcustomquotas, globalresourcequotas, resourcepools, tenants]
    verbs: [list, watch]
  - apiGroups: [kueue.x-k8s.io]
    resources: [clusterqueues, cohorts, workloads]
    verbs: [list, watch]
  - apiGroups: [scheduling.koordinator.sh]
    resources: [devices, reservations]
    verbs: [list, watch]
  - apiGroups: [scheduling.run.ai]
    resources: [podgroups, queues]
    verbs: [list, watch]
  - apiGroups: [scheduling.volcano.sh]
    resources: [podgroups, queues]
    verbs: [list, watch]
  # Other kinds of network policy:
  - apiGroups: [cilium.io]
    resources: [ciliumclusterwidenetworkpolicies, ciliumnetworkpolicies, ciliumnodes]
    verbs: [list, watch]
  - apiGroups: [crd.antrea.io]
    resources: [clusternetworkpolicies, networkpolicies]
    verbs: [list, watch]
  - apiGroups: [crd.projectcalico.org]
    resources: [globalnetworkpolicies, networkpolicies, tiers]
    verbs: [list, watch]
  - apiGroups: [projectcalico.org]
    resources: [globalnetworkpolicies, networkpolicies, tiers]
    verbs: [list, watch]
  - apiGroups: [k8s.cni.cncf.io]
    resources: [multi-networkpolicies, network-attachment-definitions]
    verbs: [list, watch]
  - apiGroups: [policy.networking.k8s.io]
    resources: [adminnetworkpolicies, baselineadminnetworkpolicies, clusternetworkpolicies]
    verbs: [list, watch]
  # Routes:
  - apiGroups: [gateway.networking.k8s.io]
    resources: [gateways, grpcroutes, httproutes, tlsroutes]
    verbs: [list, watch]
  # Separate networks:
  - apiGroups: [k8s.ovn.org]
    resources: [clusternetworkconnects, clusteruserdefinednetworks, userdefinednetworks]
    verbs: [list, watch]
  - apiGroups: [kubeovn.io]
    resources: [subnets, vpcs]
    verbs: [list, watch]
  {{- range $group, $resources := .Values.ownCounters.resources }}
  {{- if not (contains "." $group) }}{{ fail (printf "ownCounters.resources: %q is not the group of a custom resource" $group) }}{{ end }}
  - apiGroups: [{{ quote $group }}]
    resources: {{ toJson $resources }}
    verbs: [list, watch]
  {{- end }}
  {{- if eq .Values.orderProof "revisions" }}
  {{- if .Values.etcd.endpoints }}{{ fail "orderProof revisions does not apply with etcd.endpoints" }}{{ end }}
  # The revision proof reads which groups the API server itself serves, and the metadata of these kinds.
  - apiGroups: [apiregistration.k8s.io]
    resources: [apiservices]
    verbs: [list]
  {{- range list (include "plimsoll-agent.builtInResources" . | fromYaml) .Values.revisionProof.extraResources }}
  {{- range $group, $resources := . }}
  {{- if and (has $group (list "" "*")) (or (has "secrets" $resources) (has "*" $resources)) }}
  {{- fail "revisionProof.extraResources must not include Secrets" }}
  {{- end }}
  - apiGroups: [{{ quote $group }}]
    resources: {{ toJson $resources }}
    verbs: [watch]
  {{- end }}
  {{- end }}
  {{- else if ne .Values.orderProof "bookmarks" }}
  {{- fail (printf "orderProof %q is neither bookmarks nor revisions" .Values.orderProof) }}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}-{{ .Release.Name }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: {{ .Release.Namespace }}-{{ .Release.Name }}
subjects:
  - kind: ServiceAccount
    name: {{ .Release.Name }}
    namespace: {{ .Release.Namespace | quote }}
