{{- if .Values.ingress.host }}
{{- $services := dict .Values.ingress.host .Release.Name }}
{{- if .Values.ingress.perNode }}
{{- range $index := until (int .Values.replicas) }}
{{- $pod := printf "%s-%d" $.Release.Name $index }}
{{- $_ := set $services (printf "%s.%s" $pod $.Values.ingress.host) $pod }}
# Reaches one node, also while it is not ready: clients choose among the nodes themselves.
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}
  namespace: {{ $.Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" $ | nindent 4 }}
  annotations: {{ toJson $.Values.serviceAnnotations }}
spec:
  publishNotReadyAddresses: true
  selector:
    {{- include "plimsoll.labels" $ | nindent 4 }}
    statefulset.kubernetes.io/pod-name: {{ $pod }}
  ports:
    - {name: api, port: 7420, appProtocol: https}
---
{{- end }}
{{- end }}
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.ingress.annotations }}
spec:
  {{- with .Values.ingress.className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  {{- with .Values.ingress.tlsSecret }}
  tls:
    - secretName: {{ quote . }}
      hosts: {{ keys $services | sortAlpha | toJson }}
  {{- end }}
  rules:
    {{- range $host, $service := $services }}
    - host: {{ quote $host }}
      http:
        paths:
          - path: /
            pathType: Prefix
            backend:
              service: {name: {{ quote $service }}, port: {name: api}}
    {{- end }}
{{- end }}
