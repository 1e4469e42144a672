{{- if .Values.certManager.issuerRef }}
{{- if not .Values.certManager.enabled }}{{ fail "certManager.issuerRef requires certManager.enabled" }}{{ end }}
{{- range $index := until (int .Values.replicas) }}
{{- $pod := printf "%s-%d" $.Release.Name $index }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $pod }}
  namespace: {{ $.Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" $ | nindent 4 }}
spec:
  secretName: {{ $pod }}-tls
  issuerRef: {{ toJson $.Values.certManager.issuerRef }}
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  usages: [digital signature, server auth, client auth]
  # For kubectl port-forward.
  ipAddresses: [127.0.0.1]
  dnsNames:
    # Peers verify the node's name.
    - {{ $pod }}
    - {{ $pod }}.{{ $.Release.Name }}-nodes.{{ $.Release.Namespace }}.svc
    - {{ $.Release.Name }}.{{ $.Release.Namespace }}.svc
    {{- with $.Values.ingress.host }}
    - {{ quote . }}
    {{- if $.Values.ingress.perNode }}
    - {{ printf "%s.%s" $pod . | quote }}
    {{- end }}
    {{- end }}
    {{- range $.Values.certManager.extraDNSNames }}
    - {{ quote . }}
    {{- end }}
{{- end }}
{{- end }}
