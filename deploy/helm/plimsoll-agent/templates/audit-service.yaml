{{- if .Values.audit.secret }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-audit
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
spec:
  clusterIP: {{ required "audit.clusterIP is required with audit.secret" .Values.audit.clusterIP | quote }}
  # An agent that is behind its cluster can still receive audit events.
  publishNotReadyAddresses: true
  selector: {{- include "plimsoll-agent.labels" . | nindent 4 }}
  ports:
    - {name: audit, port: 7423}
{{- end }}
