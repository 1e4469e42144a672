# Gives each pod a DNS name, also while it is not ready: peers need one to form a quorum.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  namespace: {{ .Release.Namespace | quote }}
  labels:
    {{- include "plimsoll.labels" . | nindent 4 }}
    app.kubernetes.io/component: nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "plimsoll.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 7420}
    - {name: peer, port: 7421}
---
# Reaches any ready node.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAnnotations }}
spec:
  selector: {{- include "plimsoll.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 7420, appProtocol: https}
