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
