{{- define "plimsoll.labels" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The value of --peers. A node has the name of its pod. */}}
{{- define "plimsoll.peers" -}}
{{- range $index := until (int .Values.replicas) -}}
{{- $pod := printf "%s-%d" $.Release.Name $index -}}
{{ if $index }},{{ end }}{{ $pod }}={{ $pod }}.{{ $.Release.Name }}-nodes.{{ $.Release.Namespace }}.svc:7421
{{- end -}}
{{- end }}

{{- define "plimsoll.image" -}}
{{ printf "%s:%s" (required "image.repository is required" .Values.image.repository) (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end }}

{{/* The API URLs of all nodes, separated by commas. */}}
{{- define "plimsoll.servers" -}}
{{- range $index := until (int .Values.replicas) -}}
{{ if $index }},{{ end }}https://{{ $.Release.Name }}-{{ $index }}.{{ $.Release.Name }}-nodes.{{ $.Release.Namespace }}.svc:7420
{{- end -}}
{{- end }}

{{/* The name of the Secret that has ca.crt. */}}
{{- define "plimsoll.authoritySecret" -}}
{{ ternary (print .Release.Name "-0-tls") .Values.tlsSecret .Values.certManager.enabled | quote }}
{{- end }}

{{/* The sources of a projected volume with POD.EXTENSION for each pod. It takes a list of the context and the extension. */}}
{{- define "plimsoll.nodeFiles" -}}
{{- $extension := last . }}
{{- with $context := first . }}
{{- if and .Values.certManager.enabled .Values.tlsSecret }}{{ fail "tlsSecret does not apply with certManager.enabled" }}{{ end }}
{{- range $index := until (int .Values.replicas) }}
{{- $pod := printf "%s-%d" $context.Release.Name $index }}
{{- if $context.Values.certManager.enabled }}
- secret: {name: {{ $pod }}-tls, items: [{key: tls.{{ $extension }}, path: {{ $pod }}.{{ $extension }}}]}
{{- else }}
- secret:
    name: {{ required "tlsSecret is required; see docs/start/helm.md" $context.Values.tlsSecret | quote }}
    items: [{key: {{ $pod }}.{{ $extension }}, path: {{ $pod }}.{{ $extension }}}]
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{/* The labels of a Job's pod, which the selectors of the Services and of the disruption budget must not match. */}}
{{- define "plimsoll.jobLabels" -}}
app.kubernetes.io/name: {{ .Chart.Name }}-job
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The fields that the pods of all Jobs share. */}}
{{- define "plimsoll.jobPod" -}}
restartPolicy: Never
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The fields that the containers of all Jobs share. */}}
{{- define "plimsoll.jobContainer" -}}
image: {{ include "plimsoll.image" . }}
resources: {{ toJson .Values.jobResources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
