apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "plimsoll.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ .Release.Name }}-nodes
  # A new cell forms only when all its nodes run, so no pod may wait until another is ready.
  podManagementPolicy: Parallel
  # With that policy a rolling update replaces a pod even while another is down, which costs the cell its quorum.
  # An eviction obeys the PodDisruptionBudget instead. See rollout.yaml.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: {{- include "plimsoll.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "plimsoll.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.topologyKey | quote }}
              labelSelector:
                matchLabels: {{- include "plimsoll.labels" . | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: plimsoll
          image: {{ include "plimsoll.image" . }}
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/plimsoll/data
            - --runtime-dir=/run/plimsoll/proof
            - --listen=0.0.0.0:7420
            - --peer-listen=0.0.0.0:7421
            - --peers={{ include "plimsoll.peers" . }}
            - --tls-ca=/etc/plimsoll/tls/ca.crt
            - --tls-cert=/etc/plimsoll/tls/$(POD_NAME).crt
            - --tls-key=/etc/plimsoll/key/tls.key
            - --tokens=/etc/plimsoll/tokens/tokens.yaml
            {{- if .Values.receiversSecret }}
            - --secrets-dir=/etc/plimsoll/receivers
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- if and ((.Values.resources).requests).memory (not ((.Values.resources).limits).memory) }}
            # The default of --memory-limit. Without it the node would budget 90% of its machine.
            - name: GOMEMLIMIT
              valueFrom:
                resourceFieldRef: {resource: requests.memory}
            {{- end }}
          {{- with .Values.archiveSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            - {name: api, containerPort: 7420}
            - {name: peer, containerPort: 7421}
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/plimsoll}
            - {name: runtime, mountPath: /run/plimsoll}
            - {name: tls, mountPath: /etc/plimsoll/tls, readOnly: true}
            # The kubelet updates a subpath only when the container starts, so a node restarts for a new key.
            - {name: keys, mountPath: /etc/plimsoll/key/tls.key, subPathExpr: $(POD_NAME).key, readOnly: true}
            - {name: tokens, mountPath: /etc/plimsoll/tokens, readOnly: true}
            {{- if .Values.receiversSecret }}
            - {name: receivers, mountPath: /etc/plimsoll/receivers, readOnly: true}
            {{- end }}
      volumes:
        # The restart proof must outlive a container but not a reboot.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
        - name: tls
          projected:
            defaultMode: 0440
            sources:
              {{- include "plimsoll.nodeFiles" (list . "crt") | nindent 14 }}
              - secret: {name: {{ include "plimsoll.authoritySecret" . }}, items: [{key: ca.crt, path: ca.crt}]}
        - name: keys
          projected:
            defaultMode: 0440
            sources:
              {{- include "plimsoll.nodeFiles" (list . "key") | nindent 14 }}
        - name: tokens
          secret:
            secretName: {{ required "tokensSecret is required; see docs/start/helm.md" .Values.tokensSecret | quote }}
            defaultMode: 0440
        {{- with .Values.receiversSecret }}
        - name: receivers
          secret:
            secretName: {{ quote . }}
            defaultMode: 0440
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size | quote }}
