{{- if and .Values.serviceAccountToken.enabled .Values.serviceAccountToken.ca }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ print .Release.Name "-ca" | quote }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
data:
  ca.crt: {{ quote .Values.serviceAccountToken.ca }}
{{- end }}
