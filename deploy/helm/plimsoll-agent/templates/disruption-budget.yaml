# An agent is ready only while it could send every commit. So a drain waits for a standby that has caught up, and
# evicts no agent while the cell is unreachable and the actions exist only in their memory.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "plimsoll-agent.labels" . | nindent 6 }}
