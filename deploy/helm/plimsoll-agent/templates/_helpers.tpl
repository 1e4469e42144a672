{{- define "plimsoll-agent.labels" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The built-in kinds that the agent does not follow and that are written in routine operation, by API group. */}}
{{- define "plimsoll-agent.builtInResources" -}}
"": [configmaps, endpoints, events, limitranges, podtemplates, replicationcontrollers, serviceaccounts]
apps: [controllerrevisions, daemonsets, deployments, replicasets, statefulsets]
autoscaling: [horizontalpodautoscalers]
batch: [cronjobs, jobs]
certificates.k8s.io: [certificatesigningrequests]
coordination.k8s.io: [leases]
flowcontrol.apiserver.k8s.io: [flowschemas, prioritylevelconfigurations]
networking.k8s.io: [ipaddresses]
policy: [poddisruptionbudgets]
resource.k8s.io: [resourceclaimtemplates]
storage.k8s.io: [csinodes, csistoragecapacities, volumeattachments]
{{- end }}
