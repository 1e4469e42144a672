{{- if .Values.serviceMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{ merge (include "plimsoll.labels" . | fromYaml) .Values.serviceMonitor.labels | toJson }}
spec:
  # Only the headless Service, so that each node is scraped once.
  selector:
    matchLabels:
      {{- include "plimsoll.labels" . | nindent 6 }}
      app.kubernetes.io/component: nodes
  endpoints:
    - port: api
      scheme: https
      interval: {{ quote .Values.serviceMonitor.interval }}
      authorization:
        credentials:
          name: {{ required "serviceMonitor.tokenSecret is required with serviceMonitor.enabled" .Values.serviceMonitor.tokenSecret | quote }}
          key: token
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca:
          secret: {name: {{ include "plimsoll.authoritySecret" . }}, key: ca.crt}
{{- end }}
