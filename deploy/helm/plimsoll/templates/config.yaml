{{- if .Values.config.text }}
{{- $name := print .Release.Name "-config" }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" . | nindent 4 }}
data:
  plimsoll.yaml: {{ toJson .Values.config.text }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade,post-rollback
    # After the rollout, because a setting can need the new release on every node.
    helm.sh/hook-weight: "1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    argocd.argoproj.io/hook: PostSync
    argocd.argoproj.io/hook-delete-policy: BeforeHookCreation,HookSucceeded
spec:
  # The retries outlast the start of a new cell.
  backoffLimit: 5
  template:
    metadata:
      labels: {{- include "plimsoll.jobLabels" . | nindent 8 }}
    spec:
      {{- include "plimsoll.jobPod" . | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: config
          {{- include "plimsoll.jobContainer" . | nindent 10 }}
          args:
            - config
            - apply
            - /etc/plimsoll/config/plimsoll.yaml
            - --server={{ include "plimsoll.servers" . }}
            - --tls-ca=/etc/plimsoll/tls/ca.crt
            - --token-file=/etc/plimsoll/admin/token
            {{- if .Values.config.allowDeletion }}
            - --allow-deletion
            {{- end }}
          volumeMounts:
            - {name: config, mountPath: /etc/plimsoll/config, readOnly: true}
            - {name: tls, mountPath: /etc/plimsoll/tls, readOnly: true}
            - {name: admin, mountPath: /etc/plimsoll/admin, readOnly: true}
      volumes:
        - name: config
          configMap: {name: {{ $name }}}
        - name: tls
          secret:
            secretName: {{ include "plimsoll.authoritySecret" . }}
            items: [{key: ca.crt, path: ca.crt}]
        - name: admin
          secret:
            secretName: {{ required "config.tokenSecret is required with config.text" .Values.config.tokenSecret | quote }}
            items: [{key: token, path: token}]
            defaultMode: 0440
{{- end }}
