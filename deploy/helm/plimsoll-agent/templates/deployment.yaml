apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll-agent.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.replicas }}
  # An agent is ready once it has reached the cell and caught up with its cluster, so an update stops an agent only when
  # another can take over from memory.
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- include "plimsoll-agent.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "plimsoll-agent.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          # Unlike an anti-affinity, this admits both agents to a cluster of one node, and a third during an update.
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels: {{- include "plimsoll-agent.labels" . | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: agent
          image: "{{ required "image.repository is required" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - agent
            - {{ print "--cluster=" (required "cluster is required" .Values.cluster) | quote }}
            - {{ print "--server=" (join "," .Values.servers | required "servers is required") | quote }}
            - --listen=0.0.0.0:7422
            - --state-dir=/var/lib/plimsoll
            - --tls-ca=/etc/plimsoll/credentials/ca.crt
            - --token-file=/etc/plimsoll/credentials/token
            {{- with .Values.etcd.endpoints }}
            - {{ print "--etcd-endpoints=" (join "," .) | quote }}
            - --etcd-ca=/etc/plimsoll/etcd/ca.crt
            - --etcd-cert=/etc/plimsoll/etcd/tls.crt
            - --etcd-key=/etc/plimsoll/etcd/tls.key
            {{- if $.Values.etcd.allowSecretAccess }}
            - --etcd-refuse-secret-access=false
            {{- else }}
            - --etcd-refuse-secret-access
            {{- end }}
            - {{ print "--etcd-prefix=" $.Values.etcd.prefix | quote }}
            {{- end }}
            {{- if eq .Values.orderProof "revisions" }}
            - --order-proof=revisions
            {{- range .Values.revisionProof.separateResources }}
            - {{ print "--separate-resource=" . | quote }}
            {{- end }}
            {{- end }}
            {{- if .Values.audit.secret }}
            - --audit-listen=0.0.0.0:7423
            - --audit-cert=/etc/plimsoll/audit/tls.crt
            - --audit-key=/etc/plimsoll/audit/tls.key
            - --audit-token-file=/etc/plimsoll/audit/token
            {{- end }}
            {{- range .Values.audit.tenantUsers }}
            - {{ print "--tenant-user=" . | quote }}
            {{- end }}
            {{- range .Values.audit.tenantGroups }}
            - {{ print "--tenant-group=" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: metrics, containerPort: 7422}
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/plimsoll}
            - {name: credentials, mountPath: /etc/plimsoll/credentials, readOnly: true}
            {{- if .Values.etcd.endpoints }}
            - {name: etcd, mountPath: /etc/plimsoll/etcd, readOnly: true}
            {{- end }}
            {{- if .Values.audit.secret }}
            - {name: audit, mountPath: /etc/plimsoll/audit, readOnly: true}
            {{- end }}
      volumes:
        - {name: state, emptyDir: {}}
        {{- with .Values.audit.secret }}
        - name: audit
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
        - name: credentials
          {{- if .Values.serviceAccountToken.enabled }}
          projected:
            defaultMode: 0440
            sources:
              - serviceAccountToken:
                  path: token
                  audience: {{ .Values.serviceAccountToken.audience | default (print "plimsoll:" .Values.cluster) | quote }}
                  expirationSeconds: {{ int64 .Values.serviceAccountToken.expirationSeconds }}
              {{- if .Values.serviceAccountToken.ca }}
              - configMap: {name: {{ print .Release.Name "-ca" | quote }}}
              {{- else }}
              - secret:
                  name: {{ required "serviceAccountToken.ca or credentialsSecret is required" .Values.credentialsSecret | quote }}
                  items: [{key: ca.crt, path: ca.crt}]
              {{- end }}
          {{- else }}
          secret:
            secretName: {{ required "credentialsSecret is required; see docs/start/helm.md" .Values.credentialsSecret | quote }}
            defaultMode: 0440
          {{- end }}
        {{- if .Values.etcd.endpoints }}
        - name: etcd
          secret:
            secretName: {{ required "etcd.tlsSecret is required with etcd.endpoints" .Values.etcd.tlsSecret | quote }}
            defaultMode: 0440
        {{- end }}
